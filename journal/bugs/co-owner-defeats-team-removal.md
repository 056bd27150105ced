# A second owner kept a contribution live through the removal of both

- **Found by:** an independent model-run test of suspected weaknesses.
- **Symptom:** Two teams pushed the same tensors. `retract --team` of each succeeded, and every node kept serving them.
- **Cause:** A team's removal skipped every contribution with another owner, even a removed or blocked one.
- **Fix:** It empties the team's own slots of a shared contribution, in a second batch if that stays live, since a wait would take it for a lost removal. The removal of the last team that has it live takes it out of the model.
- **Cost:** The contribution ends `inactive`, and a retraction lists it as `kept`; an admin retracts it by its id. Treating a blocked team as no owner [lost data](team-retraction-deletes-suspended-teams-contribution.md).
- **Test:** `the_removal_of_each_owner_deactivates_a_shared_contribution`.
