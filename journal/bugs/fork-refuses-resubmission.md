# A fork refused a resubmission

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** `push --resubmit` always failed with `retracted`.
- **Cause:** The fork lacks the earlier revisions, so `find_next_revision` stopped at 0.
- **Fix:** Reading an id that a later revision supersedes gives `retracted`, for the 64 revisions before it.
- **Test:** `a_fork_accepts_the_resubmission_of_a_resubmitted_contribution` in the system tests `slot_plans::`, and `testing/cases/bugs/fork_refuses_resubmission.py`.
- **Cost:** Up to 64 ids in memory for a resubmitted payload, instead of 8.
