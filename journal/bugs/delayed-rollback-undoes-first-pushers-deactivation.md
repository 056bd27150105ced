# A delayed rollback undoes the first pusher's deactivation in a second owner's slot

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A contribution is live in the slots of two teams. One side of a partition replaces it in the first pusher's slot, and reads the plan of a rollback to that slot.
  On the other side, a second rollback removes it from that slot, and the first pusher deactivates it. The first rollback arrives after the heal, and makes it
  live again. That breaks promise 52, and "deactivated meanwhile stays `inactive`" in `slots.md`.
- **Cause:** In `9306a550`, `has_unobserved_deactivation` takes a `Deselect` in another team's slot for a second owner's, if the contribution is `replaced` in the slot that
  the rollback fills. It assumes that the first pusher's deactivation would have ended that status. But for a live contribution, `plan_deactivation` writes no `Keep`
  for a slot that a rollback has emptied, and the concurrent replacement makes it `replaced` there.
- **Fix:** That part of `9306a550` is undone, so every deselection counts again.
- **Test:** The script of this name, which fails on `7a5f7431`.
- **Cost:** A delayed rollback could empty a slot again, until [a later fix](delayed-rollback-empties-slot-without-deactivation.md).
