# A rollback's wait gave a false conflict

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** `rollback --wait` failed on a healthy fleet if the target kept a deselected contribution in another slot.
- **Cause:** The wait took every deselection of a rollback for a removal from the model.
- **Fix:** Only a team's removal and a deactivation count as one.
- **Test:** `testing/cases/bugs/rollback_wait_reports_false_conflict.py`.
- **Cost:** None.
