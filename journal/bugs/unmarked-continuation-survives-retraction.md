# Unmarked continuation survives retraction

- **Found by** an independent model-run test of the admitted limits.
- **Symptom.** A state dict that was trained from an F32 average was accepted without `--parent`. After a retraction, a quarter of the retracted delta stayed in the model.
- **Cause.** The node refused only a checkpoint that was evidently a continuation. A long training, a parent from another node or an earlier retraction hid that.
- **Fix.** The sample must [exclude](../lineage.md#excluding-a-parent) the served version and each download. After another team's retraction, an unmarked checkpoint that starts a run needs `--parent`.
- **Test.** `test_refuses_a_long_continuation_of_a_download_from_any_node`, `test_refuses_a_continuation_of_a_version_with_other_noise` and `test_a_new_run_needs_a_parent_after_a_retraction` in `python/tests/test_parents.py`, and the unit tests `lineage::regression`.
- **Cost.** 5 of 240 real checkpoints from the base were refused, and none before. After a retraction, a new unmarked run passes `--parent base`, also through `PushCallback` if that cannot compare the weights, as under ZeRO-3. The harness now passes it for each new run.
