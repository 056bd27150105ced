# An admin's deactivation of a team was taken for a retry of the team's own

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** An admin's `deactivate --team` succeeded just after the team's equal command, and the team could activate its contribution again.
- **Cause:** Both requests had one write id, so the admin's added no restriction.
- **Fix:** An admin's request has another write id. The plan's `request_id` also separates them, but the clients of release 1060378 drop that field.
- **Test:** `an_admins_deactivation_of_a_team_restricts_after_the_teams_equal_request` in `write/plan/tests/governance.rs`, and the script of this name.
- **Cost:** None.
