# Replacement loses retained payloads

- **Found by** independent model-run tests of operations and of the admitted limits.
- **Symptom.** Replacing every node lost the payloads of pins and deleted pools.
- **Cause.** A new node fetched only required blobs and those of channels' current versions.
- **Fix.** Every node fetches all pinned payloads, and a starting one copies what its peers retain.
- **Test.** The script `replacement_loses_retained_payloads`, and `testing/sim/tests/retention.rs`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
