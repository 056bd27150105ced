# Pull evicts its own payloads

- **Found by** an independent model-run test of storage.
- **Symptom.** On nearly full disks, one pull of an earlier version deleted its payload on every node.
- **Cause.** A read could evict retained payloads, and held only those that it had to fetch.
- **Fix.** A read evicts only what can be computed again, and a derivation holds all its payloads.
- **Test.** The script `pull_evicts_its_own_payloads`, and `an_operation_keeps_its_payloads_until_it_ends` in `crates/protocol/src/blobs/collector_tests.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
