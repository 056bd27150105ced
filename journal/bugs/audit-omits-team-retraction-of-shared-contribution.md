# The audit omitted a shared contribution of a team's retraction

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** `retract --team` took a shared contribution out of the model, and no entry named it.
- **Cause:** Only the retractions were attributed, and not the slot writes beside them.
- **Fix:** A slot write of a shared contribution is attributed too. Its entry omits the retracted contributions, which have their own.
- **Test:** `retracts_a_team_in_one_version_and_keeps_shared_contributions`.
