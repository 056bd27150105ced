# A team's deactivation did not list a shared checkpoint

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** An admin's `deactivate --team` listed nothing as `kept`, and the team could activate a replaced checkpoint that another team had staged.
- **Cause:** The plan left out shared contributions that were not live.
- **Fix:** It lists them, unless they are restricted already. It does not restrict them, since that would bar the other team too.
- **Test:** `an_admins_deactivation_lists_a_shared_contribution_that_is_not_live_as_kept` in the system tests `teams::`, and the script of this name.
- **Cost:** None.
