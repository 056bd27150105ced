# An admin's deactivation is lost if the other side has undone an equal one (open)

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** After a heal, a contribution that an admin has deactivated is live with its team's concurrent weight, and has no `conflict`.
- **Cause:** Both sides' restrictions have sequence 1, so sequence 2 lifts one that it has not observed.
- **Fix:** None has been tried. A lift could name the restriction records that it has observed.
- **Test:** `testing/cases/bugs/equal_restriction_loses_admin_deactivation.py`, which is expected to fail.
