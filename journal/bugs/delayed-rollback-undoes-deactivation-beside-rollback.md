# A delayed rollback undoes a deactivation that was concurrent with another rollback

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A contribution is replaced in one slot and live in another, and a rollback to the first slot reads its plan. Its team deactivates it on one side of
  a partition, while a second rollback removes it on the other. The first rollback arrives after the heal, and makes about half of such contributions live again,
  at the node that acknowledged their deactivation. That breaks promise 52, and "deactivated meanwhile stays `inactive`" in `slots.md`.
- **Cause:** In `9306a550`, `list_deactivation_hashes` omits a rollback's `Deselect`, but it reads only each slot's highest-ordered write. Both writes follow one head, so
  their ids decide whether the rollback's hides the deactivation. The deactivation's `Keep` has no request id, so `hash_deactivations` misses it too.
- **Fix:** That part of `9306a550` is undone, so every deselection counts again.
- **Test:** The script of this name, which fails on `7a5f7431`.
- **Cost:** A delayed rollback could empty a slot again, until [a later fix](delayed-rollback-empties-slot-without-deactivation.md).
