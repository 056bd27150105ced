# A fork refuses an independent base that was pulled

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `pool fork --base` refused a pulled copy of another pool's base, and accepted the same tensors without the mark.
- **Cause:** Every digest that the source does not know counted as a possible recipe variant, for which a small slope on the contributions suffices. Independent runs of a real model reach that slope.
- **Fix:** Only a digest that no pool knows counts, and the node decides that. The first fix followed the marks of empty versions in the client, and so still refused a version with contributions, or of a pool without a config. A base that derives from a variant through another pool now meets [the rule for every base](../base-contents.md#one-rule-for-every-base).
- **Cost:** Such a base passes with less than three quarters of the merge, unless its correlation or its rounding shows the variant.
- **Test:** `test_a_fork_accepts_a_pulled_base_unless_that_is_a_variant`.
