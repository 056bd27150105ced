# A fork onto an unmarked or forced derivative repeats deltas

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** A fork has each delta twice if its base is (a) a version of a sibling pool to which the source's merge was pushed with `--force`, or (b) a long fine-tune of a Hub load of the source.
- **Cause:** (a) `check_repeated_training` trusted the records between bases with a common origin, and none links these contributions. (b) A base without a mark needed a correlation of 0.45.
- **Fix:** [Any base is refused](../base-contents.md#one-rule-for-every-base) if it has three quarters of the merge or of one contribution, unless `--independent-base` declares it. Only a repair is exempt.
- **Cost:** An independent base that has learned as much of the same needs that flag. None of 18 did.
- **Test:** `test_a_fork_refuses_a_sibling_version_with_its_merge` and `test_a_fork_refuses_a_base_that_is_a_recipe_variant`. The second had required that a variant with added noise passes as a release, which is case (b). It now requires the refusal, the flag, and that a base with half of the deltas passes.
