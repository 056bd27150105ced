# A delayed rollback emptied a slot whose owner had deactivated nothing


- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A contribution of a rollback's target is live in another team's slot. Between the plan and the write, that team deactivates its own copy, or a second
  rollback removes that. The first rollback then empties the owner's slot, which neither order of the two writes does. That breaks promise 29, and the rule of
  `slots.md` that a second owner changes only its own slots. Its sentence on a contribution that is "deactivated meanwhile" covers at most the first case.
- **Cause:** `list_deactivation_hashes` counts every `Deselect` of the contribution, also a rollback's and one in another team's slot.
- **Fix:** A rollback's `Deselect` does not count. Nor does one in another team's slot, while the contribution is `replaced` in the slot that the rollback fills.
- **Test:** `a_delayed_rollback_ignores_a_removal_by_another_team_or_rollback` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** The records do not name the deactivating team. So, by reading, a second owner's deactivation still counts if its copy is not live, or if the
  contribution is already inactive in the slot that the rollback fills. The rollback then counts the slot as concurrent, and must be repeated.
