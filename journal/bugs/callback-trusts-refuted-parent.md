# Callback trusts refuted parent

- **Found by** an independent model-run test of the fixes.
- **Symptom.** `PushCallback` cancelled other teams' contributions in the second `train()` of a model whose first had ignored the digest in `parent=`,
  and for a pulled model that `load_state_dict` had reset to the base.
- **Cause.** Trained weights equal no model, so the digest was trusted. A mark skipped the comparison.
- **Fix.** The weights are always compared, and a model object remembers the digest that they have refuted.
- **Since [declared parents](../lineage.md#declared-parents),** the first run refuses already.
- **Test.** `test_refuses_a_digest_that_the_weights_refute` and the test after it in `python/tests/test_start_weights.py`.
- **Cost.** Rank 0 reads the parent of a marked model too, and downloads the base if the weights differ from that parent.
