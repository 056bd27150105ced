# A fork onto a derived base repeats deltas

- **Found by:** an independent model-run test of lineage.
- **Symptom:** A fork had a version's deltas twice if its base was (a) that of a pool which was created from a marked fine-tune of the version, or (b) the output of `pull --lambda`.
- **Cause:** (a) Only `--base` read the mark. (b) A recipe variant's digest is in no history.
- **Fix:** (a) The client sends the base pool's mark as `base_version`. (b) The node [regresses the difference of the bases](../base-contents.md#a-base-without-a-record) on the contributions.
- **Cost:** A fork onto an unrelated base samples both bases and up to 64 payloads. A base that was trained separately on mostly the same data is refused too, and so is a pulled model of another pool that has learned a part of the same.
- **Test:** `test_a_fork_refuses_a_base_pool_that_was_trained_from_its_version`, `test_a_fork_refuses_a_base_that_is_a_recipe_variant` and `test_a_fork_refuses_a_variant_whose_rounding_exceeds_its_deltas`.
