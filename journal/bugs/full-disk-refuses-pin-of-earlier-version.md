# Full disk refuses pin of earlier version

- **Found by** an independent model-run test of the fixes for eviction. No release had it.
- **Symptom.** On disks that were full of expirable payloads, a pin or a promotion of an earlier version gave `disk_full`.
- **Cause.** Every derivation allocated its model like a read, which evicts only what can be computed again.
- **Fix.** After that failure, the entry node checks the quorum, plans the write, evicts for the model and derives it again (`crates/node/src/service/channels/space.rs`).
  The derivation itself still evicts no payload, since reads share it.
- **Test.** The script `full_disk_refuses_pin_of_earlier_version`.
- **Costs.** One more round trip on a full disk. The node evicts only if two models would fit, and if it holds all payloads of the version; otherwise the write still gets `disk_full`.
  A write that fails after its plan has evicted in vain. For the design, see [eviction-and-holds.md](../eviction-and-holds.md).
