# Deleted fork shortens retention

- **Found by** an independent model-run test of storage.
- **Symptom.** A deleted fork gave the source pool's replaced payloads the shorter period.
- **Cause.** `combine_uses` kept only one kind of removal.
- **Fix.** It keeps both, and the longer period applies.
- **Test.** The script `deleted_fork_shortens_retention`, and `a_payload_of_a_deleted_pool_that_another_pool_replaces_gets_the_longer_period` in `crates/protocol/src/blobs/collector_tests.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
