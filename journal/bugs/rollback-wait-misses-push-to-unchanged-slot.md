# A rollback's wait missed a push to a slot that it had left unchanged

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** `rollback --wait fleet` exited with 0 after a partition, and no node served the version. The other side had taken a push before the rollback.
- **Cause:** The wait checked only the slots that the rollback had written.
- **Fix:** The `write_id` has the prefix of the version's digest. When a wait for the fleet completes, its node has every record up to the rollback, and compares the live set with that version.
  A difference gives `conflict`, unless the contribution is retracted or has a record that is later than the rollback. See [the options](../write-outcomes.md#a-push-to-an-unchanged-slot).
- **Cost:** The wait also fails on a connected fleet, for a push that was planned before the rollback and stored after it, or whose clock is behind. It needs the version's manifest if the pool has another digest.
- **Open:** A push with a later timestamp counts as following the rollback, also if its clock is ahead. Until `fleet finalize` the id has no digest, since 3e43869e could not wait for it.
  It has none either if `concurrent_count` is above 0, which already says that the pool has another digest.
  `a_rollback_is_lost_after_an_earlier_push_whose_clock_is_ahead` and `rollback_wait_misses_push_during_upgrade` show the first two.
- **Test:** `a_rollback_is_lost_after_a_concurrent_push_to_any_slot` in `crates/protocol/src/write/plan/slots/tests/waits.rs`, and `rollback_wait_misses_push_to_unchanged_slot`.
