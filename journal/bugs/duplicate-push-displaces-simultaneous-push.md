# A repeated push displaced the simultaneous next one

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** A late rank repeats `push --slot` while the next checkpoint is pushed through another node. In 4 of 266 pairs both succeeded, and the earlier checkpoint stayed live. The next one is then listed as `inactive`.
- **Cause:** Since [an unchanged push advances its slot's head](../write-outcomes.md), it ties with a concurrent push, and a hash decides. A push to a slot by its name took no [reservation](../conditional-writes.md).
- **Fix:** A push, an activation and a deactivation reserve their slots while the replicas prepare. An unpin reserves its name, and a deletion or a purge that of its pool, since they had the same race with a repeated pin or restore.
- **Cost:** A small write can wait for a dial and a round trip to another region. The second of two simultaneous pushes gets `conflict`. [The design](../conditional-writes.md#costs-and-limits) has the figures.
- **Test:** `testing/sim/src/reservation_tests.rs`, and the script `duplicate_push_displaces_simultaneous_push`.
- **Open:** An HTTP push without `head` and `request_id` has no condition and reserves nothing, so another checkpoint's simultaneous push can still displace it. A repetition [no longer can](duplicate-push-undoes-simultaneous-rollback.md). Reserving for it too was built, and failed four tests in `chain_tests.rs` and `lag_tests.rs`, whose pushes are of that kind.
  They depend on their seed: without any reservation, that of the paused rebase passed for 1 of 12 seeds, that of a slow second region for 3 of 6, and that of 80 slots for 1 of 3.
  But the slow region's convergence took 23 to 182 s with reservations and 45 to 92 s without.
  A second attempt failed five of those tests, whether the push asked its arbiter at its start or only once it was prepared: with a slow second region, a write was unanswered after 60 s. That was [no hang, but hedges](new-link-hedges-queued-replicas.md), of which some remain.
  A third attempt after that fix failed four of those tests, among them that of a slow second region with many entry nodes, where a node served push 7 instead of at least 12.
  `simultaneous_pushes_without_a_guard_replace_each_other` shows what remains. The served checkpoint is that of a serial order, and only the loser's state differs.
