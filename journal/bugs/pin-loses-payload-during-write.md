# Pin loses payload during write

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A payload expired during a slow promotion, so the channel could not be rolled back to.
- **Cause.** Pins and promotions leased no payloads.
- **Fix.** They hold them from their start, and lease them in phase one.
- **Test.** The script `pin_loses_payload_during_write`, and `a_pin_awaits_its_replaced_payloads_and_retains_its_live_ones`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
