# Push evicts channel payloads

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** One team's pushes evicted the payloads of a pin and a channel on every node.
- **Cause.** Those payloads were only last in the eviction order.
- **Fix.** They are never evicted, and the push gets `disk_full`.
- **Test.** The script `push_evicts_channel_payloads`, and `a_write_evicts_no_pinned_payload_and_only_if_it_then_fits` in `crates/protocol/src/blobs/collector_tests.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
