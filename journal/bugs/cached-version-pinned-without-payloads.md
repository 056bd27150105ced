# Cached version pinned without payloads

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A version whose payload was evicted everywhere was promoted from one node's cache.
- **Cause.** Pins and promotions leased no payloads.
- **Fix.** The lease fails with `version_gone`.
- **Test.** The script `cached_version_pinned_without_payloads`, and `a_pin_awaits_its_replaced_payloads_and_retains_its_live_ones`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
