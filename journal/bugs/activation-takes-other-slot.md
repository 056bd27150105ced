# An activation took another slot than its staging

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** The activation replaced another run's contribution.
- **Cause:** A staging for a slot that had had the contribution stored nothing, so an earlier staging decided.
- **Fix:** A staging that changes the target stores a new `Stage`, with a hash of the contribution's last writes in those slots. The team's last one decides until that hash changes.
- **Test:** `an_activation_takes_the_slot_of_the_last_staging` in the system tests `slot_plans::`, and `testing/cases/bugs/activation_takes_other_slot.py`.
- **Cost:** Up to 43 bytes for each staging, and one record for a repeated staging with another target.
