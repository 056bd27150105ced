# A shared contribution lost its weight

- **Found by:** An independent model-run test of client histories, and one of write semantics.
- **Symptom:** An admin's weight returned to 1 once the first owner's slot moved on.
- **Cause:** A second owner's push stored the default weight.
- **Fix:** It stores the weight that its response reports.
- **Test:** `a_second_owners_push_keeps_the_weight` in the system tests `slot_plans::`, and `testing/cases/bugs/shared_contribution_loses_weight.py`.
- **Cost:** None.
