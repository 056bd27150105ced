# A rollback moved a contribution to another slot

- **Found by:** An independent model-run test of client histories.
- **Symptom:** A checkpoint that had been in two slots returned to the wrong one, and another got an unnamed slot. It then stayed in the model beside its successor.
- **Cause:** A version had no slots, so `find_free_slot` guessed.
- **Fix:** The history and the pinned manifests record each version's slots, and rollbacks and forks restore them.
- **Test:** The system tests `version_slots::`, `a_rollback_gives_the_set_and_the_slots_of_any_earlier_version_without_its_retracted_contributions`, the simulation's `CorrectResponse`, and `testing/cases/bugs/rollback_moves_contribution_to_other_slot.py`.
- **Cost:** See [version-slots.md](../version-slots.md).
