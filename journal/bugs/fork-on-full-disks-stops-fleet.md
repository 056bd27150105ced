# Fork on full disks stops fleet

- **Found by** an independent model-run test of storage.
- **Symptom.** A fork that could not fit made every node unready, and evicted a channel's payload.
- **Cause.** A fork and a restore checked no space.
- **Fix.** Both need room for two models on the entry node.
- **Test.** The script `fork_on_full_disks_stops_fleet`.
- **Design and costs.** See [eviction-and-holds.md](../eviction-and-holds.md).
