# A repeated `retract --team` reported no copies

- **Found by:** An independent model-run test of the teams' workflows.
- **Symptom:** After `incomplete`, the repetition had empty `kept_in`, `live_in` and `folded_into`, while a pin, a channel, a fork and a fold served the contribution.
- **Cause:** The lists covered only the request's plan, which omits retracted contributions.
- **Fix:** They cover all retracted contributions of the team.
- **Test:** `a_repeated_retraction_lists_the_same_copies` in `crates/cli/tests/system/teams.rs`.
- **Cost:** The response reads all of the team's contributions, as its plan does.
