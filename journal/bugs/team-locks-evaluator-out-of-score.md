# A team's own score locked out an evaluator

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** A team sets `accuracy=0.99` first. An evaluator with a `write` token gets `forbidden` for its failing score, and the team promotes the version. An `admin` token replaces the score.
- **Cause:** A key belongs to its first writer, and nothing tells an evaluator from another team.
- **Options:** Undoing the rule is worse, since a team could then [replace any failing score](writer-scores-own-promotion.md), even an admin's. If a failing score could replace a passing one, a team could take an evaluator's key with a failing value, and then write any.
- **Fix:** The entry node stores a team's value of another team's key under [a qualified key](second-team-annotation-is-too-large.md), listed as `KEY!TEAM`, and a requirement checks all of them. No client's key has a `!`, so that needs no record kind, and every listing shows both values. An admin's value overrides them.
- **Cost:** Any team that may annotate can keep a version out of a channel, until an admin scores it. Plots and `KEY` show the first team's value. A node of 3e43869e checks only that one.
- **Test:** `a_requirement_needs_the_score_of_each_team_or_that_of_an_admin`, and the script `team_locks_evaluator_out_of_score`.
