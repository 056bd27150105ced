# The order of two owners' retractions decided the result

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** `retract --team` of two blocked owners retracted their shared contribution if one followed the other, and left it `inactive` if they ran at once.
- **Cause:** Each plan saw the other team's slot as live.
- **Fix:** The rule that retracted it [is undone](team-retraction-deletes-suspended-teams-contribution.md). In every order it ends `inactive`, and is listed as `kept`.
- **Test:** `the_removal_of_each_owner_deactivates_a_shared_contribution`.
