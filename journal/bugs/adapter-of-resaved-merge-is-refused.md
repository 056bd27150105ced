# Adapter of resaved merge is refused

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** An adapter that was trained on a merge that had been saved again was refused as trained on another base.
- **Cause.** Only the digest in the weights identified a merge, and saving drops it.
- **Fix.** `_mergemesh_version` in the named model's config identifies one too.
- **Test.** `test_an_adapter_of_a_resaved_merge_needs_no_parent` in `python/tests/test_parents.py`.
- **Cost.** An adapter of a fine-tuned merge is accepted too, as in earlier releases.
