# A fork onto a rounded variant without a config repeats deltas

- **Found by:** reading the fixes for lineage.
- **Symptom:** `--base-pool` adds the deltas twice if that pool's base is a BF16 recipe variant in a single file, and the rounding exceeds the deltas.
- **Cause:** The canonical base omits the header's digest, so only the correlation was tested, which the rounding lowers.
- **Fix:** [The slope decides](../base-contents.md#one-rule-for-every-base), which rounding does not lower. A base that is within one rounding step of the source's counts as a possible variant, without any digest.
- **Cost:** A brief independent training in 16 bits can need `--independent-base`.
- **Test:** `test_a_fork_refuses_a_variant_whose_rounding_exceeds_its_deltas`.
