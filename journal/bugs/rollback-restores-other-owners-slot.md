# A rollback restored another owner's slot

- **Found by:** An independent model-run test of other testers' leads.
- **Symptom:** A team's checkpoint returned to a co-owner's deactivated slot, so the team's next push did not replace it.
- **Cause:** A version had no slots, and orders of different slots were compared.
- **Fix:** A version records its slots, also when they change without a new digest.
- **Test:** `a_rollback_restores_the_last_slots_of_a_digest` in the system tests, and `testing/cases/bugs/rollback_restores_other_owners_slot.py`.
- **Cost:** See [version-slots.md](../version-slots.md).
