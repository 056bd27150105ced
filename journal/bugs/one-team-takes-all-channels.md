# One team could take all channels of a pool

- **Found by:** An independent model-run test of operations.
- **Symptom:** After one team had created 300 channels, neither another team nor an admin could create one.
- **Cause:** The pool had one limit, and no command deletes a channel.
- **Fix:** 300 more are reserved for admins and for each team's first 5. A lower limit for each team would have refused requests that the last release accepts. Pins need no reserve, since an admin can remove them.
- **Test:** `one_team_cannot_take_the_channels_of_other_teams_and_admins` in `write/plan/tests/governance.rs`, and `testing/cases/bugs/one_team_takes_all_channels.py`.
- **Cost:** A pool's channels can keep twice as many models.
