# A wait succeeded after the other side had undone an equal write

- **Found by:** an independent model-run test of the core.
- **Symptom:** One side of a partition deactivated and activated A. The other side's `deactivate A --wait fleet` exited with 0, while every node served A. A rollback did the same.
- **Cause:** `OrSet::is_descendant` took another request's equal write for this one, so that the equal pushes of a run's ranks would count as one. The property test's model had the same rule.
- **Fix:** A write descends only from those that it has observed. On a connected fleet, the ranks' pushes are now [ordered by their arbiter](../conditional-writes.md), and the later ones confirm the first.
- **Cost:** If both sides of a partition push the same checkpoint, and one push is replaced, the other one's wait fails.
- **Test:** `equal_concurrent_writes_are_both_served_and_only_the_observed_one_is_superseded`, the stricter model in `write/plan/slots/tests/waits.rs`, and the script `wait_succeeds_after_equal_write_is_undone`.
