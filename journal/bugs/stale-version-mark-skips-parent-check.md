# Stale version mark skips parent check

- **Found by** an independent model-run test of the clients.
- **Symptom.** A continuation was accepted without `--parent`, and kept a retracted delta.
- **Cause.** The node ignored the sample if the marked version had no contribution of another team.
- **Fix.** A mark can only prove a parent. Otherwise the sample decides.
- **Test.** `test_a_stale_mark_does_not_skip_the_sample` in `python/tests/test_parents.py`.
- **Cost.** The sample's wrong refusals now also apply to marked checkpoints.
