# A delayed rollback empties a slot whose owner has deactivated nothing (open)

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A contribution of a rollback's target is live in another team's slot. Between the plan and the write, that team deactivates its own copy, or a second
  rollback removes that. The first rollback then empties the owner's slot, which neither order of the two writes does. That breaks promise 29, and the rule of
  `slots.md` that a second owner changes only its own slots. Its sentence on a contribution that is "deactivated meanwhile" covers at most the first case.
- **Cause:** `list_deactivation_hashes` counts every `Deselect` of the contribution, also a rollback's and one in another team's slot.
- **Tried:** 9306a550 skipped the deselections of rollbacks and second owners. A delayed rollback then undid a deactivation
  [beside another rollback](bug-delayed-rollback-undoes-deactivation-beside-rollback.md), or [in a second owner's slot](bug-delayed-rollback-undoes-first-pushers-deactivation.md).
  That is worse, since this bug is reported in `concurrent_count` and ends when the rollback is repeated. So that part is undone.
- **Test:** The script of this name, which is expected to fail.
