# Refused push evicts channel payloads

- **Found by** an independent model-run test of storage.
- **Symptom.** A refused or aborted push evicted a channel's payload on every node.
- **Cause.** The file of an offer could evict like that of a saved write.
- **Fix.** An offer evicts only what can be computed again.
- **Test.** The script `refused_push_evicts_channel_payloads`, and `testing/sim/tests/retention.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
