# Pull evicts channel payload

- **Found by** an independent model-run test of storage.
- **Symptom.** The fetch for a pull evicted a channel's payload.
- **Cause.** Every fetch but a background one evicted like a write.
- **Fix.** A read evicts only what can be computed again.
- **Test.** The script `pull_evicts_channel_payload`, and `a_read_and_an_offer_evict_only_what_can_be_computed_again` in `crates/protocol/src/blobs/collector_tests.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
