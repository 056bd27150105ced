# A team's own score locks out an evaluator (open)

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** A team sets `accuracy=0.99` first. An evaluator with a `write` token gets `forbidden` for its failing score, and the team promotes the version. An `admin` token replaces the score.
- **Cause:** A key belongs to its first writer, and nothing tells an evaluator from another team.
- **Options:** None was built. Undoing the rule is worse, since a team could then [replace any failing score](writer-scores-own-promotion.md), even an admin's. If a failing score could replace a passing one, a team could take an evaluator's key with a failing value, and then write any. A value for each author, all of which must pass, would fix it. But stored annotations replace each other whoever wrote them, so that needs a new record kind, and results that show several values of a key.
- **Test:** The script `team_locks_evaluator_out_of_score`, an expected failure.
