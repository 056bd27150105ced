# The variant of a staged replacement refused a rollback

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A rollback and a fork gave `not_observed` on a healthy fleet.
- **Cause:** The variant had the predecessor's present slots, which no record of the staged contribution names.
- **Fix:** `assign_slots` also searches the slots of its predecessors. See [the design](../version-slots.md).
- **Test:** `testing/cases/bugs/variant_of_staged_replacement_refuses_rollback.py`.
- **Cost:** A rollback decodes each contribution's adds once more.
