# A fork refuses an independent base that was pulled

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `pool fork --base` refused a pulled copy of another pool's base, and accepted the same tensors without the mark.
- **Cause:** Every digest that the source does not know counted as a possible recipe variant, for which a small slope on the contributions suffices. Independent runs of a real model reach that slope.
- **Fix:** The client omits a mark that is the empty version of a pool without ancestors, if that pool's config has no mark or another such one. Ignoring every known version would accept a pool that was created from a variant, and a fine-tune of a fold.
- **Cost:** A fork onto a marked base lists the pools, and downloads a config.
- **Test:** `test_a_fork_accepts_a_pulled_base_unless_that_is_a_variant`.
- **Limit:** A version with contributions, or of a pool without a config, still has the lower limit. The remedy is a new pool with that base, to which the deltas are pushed.
