# A slow or full replica blocked an unpin or a deactivation

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** While one of 3 nodes fetched the pool at 2 Mbit/s, an unpin took 63 s and a deactivation over 100 s. Behind a slow link between regions, the
  acknowledgement waited for the payload. With one of 3 reachable nodes full, both gave `disk_full`.
- **Cause:** Both had begun to lease [the base](lost-base-blocks-unpin.md), and a deactivation [its payloads](partitioned-deactivation-keeps-no-payload.md), on every replica.
- **Fix:** After 2 s, one replica that holds all those files suffices, and the others store only the records. The acknowledgement names that holder, which
  has the deactivation and so does not evict the payloads.
- **Test:** `write/tests/exemptions.rs`, and the scripts `slow_replica_blocks_deactivation` and `full_replica_blocks_deactivation`.
- **Cost:** Promises 3 and 55 have a limit: a sole survivor of such a write may lack the files. A write whose only holder fails before its commit can take 30 s to fail.
  A team's deactivation still waits, or gives `disk_full`, while no single node holds all of its payloads.
- **Later:** That [lost an inactive payload](deactivation-acknowledged-with-one-copy.md), so only an unpin still has the exemption.
