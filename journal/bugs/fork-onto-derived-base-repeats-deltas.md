# A fork onto an unmarked or forced derivative repeats deltas

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** A fork has each delta twice if its base is (a) a version of a sibling pool to which the source's merge was pushed with `--force`, or (b) a long fine-tune of a Hub load of the source.
- **Cause:** (a) `check_repeated_training` trusted the records between bases with a common origin, and none links these contributions. (b) A base without a mark needed a correlation of 0.45.
- **Fix:** [Any base is refused](../base-contents.md#one-rule-for-every-base) if it has three quarters of the merge or of one contribution, unless `--independent-base` declares it. Only a repair is exempt.
- **Cost:** An independent base that has learned as much of the same needs that flag. None of 18 did.
- **Test:** `test_a_fork_refuses_a_sibling_version_with_its_merge` and `test_a_fork_refuses_a_base_that_is_a_recipe_variant`. The second had required that a variant with added noise passes as a release, which is case (b). It now requires the refusal, the flag, and that a base with half of the deltas passes.
- **No fix for a much larger update.** In `test_a_fork_refuses_a_fine_tune_with_a_hundred_times_its_deltas` the sample has all 65,536 elements, and the update is Gaussian, so a threshold on the slope is the best test.
  In 2,000 draws, that slope had a standard deviation of 0.56, so a threshold of 0.5 refuses 18% of the independent bases and accepts as many fine-tunes. A larger sample would lower that only for a larger model.
