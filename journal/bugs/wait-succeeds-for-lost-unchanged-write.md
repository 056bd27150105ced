# The wait of an unchanged deactivation or plain push missed its loss

- **Found by:** an independent model-run test of the core.
- **Symptom:** A is inactive, and one side of a partition activates it. The other side's `deactivate A --wait fleet` exited with 0, while every node served A. So did `deactivate --team`, and a push without a slot
  that the other side had deactivated. If A was replaced or staged, the deactivation's wait ran until its timeout instead.
- **Cause:** These requests store no slot write. Their waits named an earlier write, from which the other side's descends, or only `excludes`.
- **Fix:** No write descends from such a request, so its `write_id` names the state that it has found (`WaitDetail`), and the wait is lost once that changes.
  - A team's id covers each contribution that only the team has pushed, that the batch has not written, and that another request than its first push keeps live. A concurrent first push still survives, and fails no wait.
    The model's seed 122 showed that the wait must also stay pending while a node serves such a contribution, after a later write has removed it again.
  - A first push without a slot follows the same rule if its team has stored two adds, since a slot write does not name the add that it has observed.
- **Test:** The model in `write/plan/slots/tests/waits.rs` (`Assertion::UnchangedState`), `a_push_without_a_slot_is_lost_if_a_deactivation_has_observed_only_a_concurrent_one`, and the scripts
  `wait_succeeds_for_lost_unchanged_write` and `lost_deactivation_waits_until_timeout`.
- **Cost:** Such a wait also fails on a connected fleet, if a later write changes the state before it ends. That includes the retry of a push without a slot. Three more kinds of id, and the two questions of wire 7 carry a `WaitDetail`.
- **Rejected:** A second `Deselect` would give a deactivation a write of its own. But a slot with a successor cannot take it, and a repeated plain push must not select.

## Open

Two `should_panic` tests in `write/plan/slots/tests/waits.rs` show the second. The others come from reading.

- `3e43869e` cannot resolve the new ids, so a deactivation keeps the earlier id until the fleet is finalized.
- A push to a slot without `head` and `request_id` may store nothing, and cannot be told from a retry. Until the fleet is finalized, no duplicate push or activation stores a write. Its wait names the earlier write.
- A team's deactivation keeps the earlier id if its node already has such an activated contribution, since a request may name only some of the team's contributions.
- The rule does not suit [a rollback's unchanged slots](../write-outcomes.md#a-push-to-an-unchanged-slot): every push during the wait would fail it.
