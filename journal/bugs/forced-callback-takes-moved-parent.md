# Forced callback takes moved parent

- **Found by** an independent model-run test of the fixes.
- **Symptom.** With `force=True`, `PushCallback` restored a retracted delta or cancelled another team's.
- **Cause.** `confirm_parent` took the given parent although the weights contradicted it.
- **Fix.** `force` no longer affects that check.
- **Test.** The script, and `test_the_weights_override_a_stale_version_mark` in `python/tests/test_training_start.py`.
- **Cost.** Such a run needs the whole digest.
