# A repeated push displaced the simultaneous next one

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** A late rank repeats `push --slot` while the next checkpoint is pushed through another node. In 4 of 266 pairs both succeeded, and the earlier checkpoint stayed live. The next one is then listed as `inactive`.
- **Cause:** Since [an unchanged push advances its slot's head](../write-outcomes.md), it ties with a concurrent push, and a hash decides. A push to a slot by its name took no [reservation](../conditional-writes.md).
- **Fix:** A push, an activation and a deactivation reserve their slots while the replicas prepare. An unpin reserves its name, and a deletion or a purge that of its pool, since they had the same race with a repeated pin or restore.
- **Cost:** A small write can wait for a dial and a round trip to another region. The second of two simultaneous pushes gets `conflict`. [The design](../conditional-writes.md#costs-and-limits) has the figures.
- **Test:** `testing/sim/src/reservation_tests.rs`, and the script `duplicate_push_displaces_simultaneous_push`.
- **What failed:** The new messages shift the simulation's random draws, and the test of a paused rebase in `chain_tests.rs` had passed by its seed. Without the fix it passed for 1 of 12 seeds,
  since its slow node usually lacks links and has nothing to rebase. It now waits until the node has the chain, and runs 4 seeds.
