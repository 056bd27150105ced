# A second team's annotation within the limits got `too_large`

- **Found by:** an independent model-run test of the core.
- **Symptom:** A team with a name of 25 characters wrote 1,000 keys that another team had set, with 46,000 bytes in all. The write needed a record of 74,100 bytes. 3e43869e accepts it.
- **Cause:** [The fix for evaluators](team-locks-evaluator-out-of-score.md) stored the team's name in each key.
- **Fix:** The record names its team, so a stored key gets only the suffix `!`. Listings and the audit add the name.
- **Cost:** None. No release has stored a qualified key.
- **Test:** `a_second_teams_largest_annotation_fits_in_one_record`. The simulation's oracle requires the new suffix.
