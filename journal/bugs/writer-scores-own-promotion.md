# A team replaced an admin's failing score

- **Found by:** an independent model-run test of suspected weaknesses.
- **Symptom:** A team overwrote `accuracy=0.2` with 0.99, and so met the policy's requirement.
- **Cause:** Any writer could write any key.
- **Fix:** Only a key's author, or an admin, writes it again. That covers texts such as `nan`, and an equal value, which would pass the key to its writer.
- **Cost:** Another team's value [gets a key of its own](team-locks-evaluator-out-of-score.md). In a partition the higher sequence wins, whoever wrote it.
- **Test:** `a_team_writes_no_key_of_an_admin` and `a_requirement_needs_the_score_of_each_team_or_that_of_an_admin`.
