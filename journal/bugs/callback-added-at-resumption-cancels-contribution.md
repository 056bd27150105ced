# Callback added at resumption cancels contribution

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A run whose first part had no `PushCallback` resumed after a later pull, and cancelled another team's contribution.
- **Cause.** Without a recorded parent, any directory was accepted, and its digest was written into the config.
- **Fix.** Such a run needs a digest. The `Trainer` does not tell which directory it has resumed, and that checkpoint's mark is stale after an earlier resumption. A recorded parent now also applies if `parent=` is omitted.
- **Test.** `test_a_resumed_run_without_a_recorded_parent_needs_a_digest` and `test_a_resumed_run_keeps_its_recorded_parent_without_the_argument` in `python/tests/test_training.py`.
- **Cost.** A checkpoint of an earlier release has no record, so its first resumption needs the digest.
