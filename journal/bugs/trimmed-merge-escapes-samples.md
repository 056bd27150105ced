# A TIES version escaped the samples of a fork and of a push

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** With density 0.2, a fork onto a fine-tune of the version served its merge twice, and a push restored deactivated training.
- **Cause:** Both regressed on untrimmed deltas. The top fifth of a Gaussian has 0.65 of its energy, which is below the limit of 0.75 on the slope.
- **Fix:** `estimate_merge_share` trims each sampled run to the recipe's density.
- **Rejected:** Sampling the version's model. A version with deactivated contributions would need a merge first.
- **Test:** `trimmed_merge_escapes_samples`.
