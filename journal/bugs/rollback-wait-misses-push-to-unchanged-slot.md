# A rollback's wait misses a push to a slot that it has left unchanged

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** `rollback --wait fleet` exited with 0 after a partition, and no node served the version. The other side had taken a push before the rollback.
- **Cause:** The wait checks only the slots that the rollback has written.
- **Status:** Open.
- **Failed attempt:** c894c437 compared the live set with the rollback's version after the wait, and gave `conflict` for a difference whose records all had earlier timestamps than the rollback.
  An independent model-run test of that change found that it failed the waits of served rollbacks: always after a later push if the rollback's clock was 2 s ahead, and with correct clocks in 5 of 123 waits
  beside three runs that pushed to other slots, against 0 of 101 with 3e43869e. The error advised a repetition, which would have removed that push. No guarantee may depend on clocks, so it was removed.
- **Why no rule without clocks works:** The other side of a partition stores the same records whether its push precedes the rollback or follows it, and only the first must fail the wait.
  A rule that fails both needs each push to name the rollback head. It also fails on a healthy fleet for every push during a rollback, which is validly ordered after it. See [the options](../write-outcomes.md#a-push-to-an-unchanged-slot).
- **Test:** `a_rollback_is_lost_after_a_concurrent_push_to_any_slot` in `crates/protocol/src/write/plan/slots/tests/waits.rs` and `rollback_wait_misses_push_to_unchanged_slot` are expected failures.
  `later_push_fails_rollback_wait` fails with the attempt.
