# The wait of a repeated deactivation never ended

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** It waited for the removal of a contribution that stays live for another team.
- **Cause:** A duplicate has no `write_id`, and the command then always waited for `excludes`.
- **Fix:** It waits for the state that the response has.
- **Test:** `testing/cases/bugs/repeated_deactivation_wait_never_ends.py`.
- **Cost:** None.
