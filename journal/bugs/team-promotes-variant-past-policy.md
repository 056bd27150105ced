# A team promoted a variant past the policy

- **Found by:** an independent model-run test of the workflows.
- **Symptom:** A team derived a variant with a contribution that an admin had deactivated, and an unreviewed one at weight 100, and promoted it.
- **Cause:** The policy and the restrictions applied only to pushes and activations, and a variant needs neither.
- **Fix:** `check_named_set` gives a team's pin or promotion the checks of the activations that would publish its set. What the channel has already is exempt, so `--without` and `--update-channels` still work. A checkpoint that was live earlier needs no second review.
- **Cost:** A team cannot pin, or move a channel back to, a version with a contribution that an admin has deactivated, nor name an earlier version whose replaced contribution exceeds a later limit. An admin can. A team's pin has a guard topic for each payload, as a promotion has.
- **Test:** `plan::tests::named_versions`; the script `team_promotes_variant_past_policy`.
