# A delayed rollback empties a slot whose owner has deactivated nothing

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A contribution of a rollback's target is live in another team's slot. Between the plan and the write, that team deactivates its own copy, or a second
  rollback removes that. The first rollback then empties the owner's slot, which neither order of the two writes does. That breaks promise 29, and the rule of
  `slots.md` that a second owner changes only its own slots. Its sentence on a contribution that is "deactivated meanwhile" covers at most the first case.
- **Cause:** `list_deactivation_hashes` counts every `Deselect` of the contribution, also a rollback's and one in another team's slot.
- **Tried:** 9306a550 skipped the deselections of rollbacks and second owners. A delayed rollback then undid a deactivation
  [beside another rollback](delayed-rollback-undoes-deactivation-beside-rollback.md), or [in a second owner's slot](delayed-rollback-undoes-first-pushers-deactivation.md).
  That is worse, since this bug is reported in `concurrent_count` and ends when the rollback is repeated. So that part is undone.
- **Fix:** A removal's record does not show its author, so both attempts had to guess which slots it covers. The rollback now empties the slot only where that is certain:
  after the deactivation of a contribution with one owner. Any other unobserved removal gives `conflict` (`order_removals_after`).
- **Not built:** A `conflict` for every unobserved removal is less code, but [one deactivation would refuse the rollback](delayed-rollback-undoes-deactivation.md), against `slots.md`.
  Skipping the slot would keep the checkpoint that the rollback is meant to remove. A record with the author would decide every case, for a window of one round trip.
- **Test:** `a_delayed_rollback_is_refused_or_gives_each_slot_the_result_of_a_serial_order` in `write/plan/slots/tests/outcomes.rs`, whose seed 97 fails if the rollback empties the slot instead, and the script of this name.
- **Cost:** The rollback must be repeated, also after an admin's or the first pusher's deactivation of a shared contribution.
