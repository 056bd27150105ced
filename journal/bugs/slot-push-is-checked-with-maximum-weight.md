# A push to a slot was checked with the maximum weight

- **Found by:** an independent model-run test of inputs.
- **Symptom:** An element of 2^40 was refused, with a message about weight 1048576.
- **Cause:** The inherited weight is known only at the commit, so the upload had to fit any.
- **Fix:** The upload is checked with weight 1, and the plan checks the inherited weight against the delta's norm, which bounds every element.
- **Cost:** If the norm times an inherited weight above 1 reaches 2^59, the push needs `--weight`.
- **Test:** `an_inherited_weight_is_refused_only_if_an_element_may_exceed_the_limit`; the script `slot_push_is_checked_with_maximum_weight`.
