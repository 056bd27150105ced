# Callback omits adapter named like trainer state

- **Found by** an independent model-run test of the fixes.
- **Symptom.** `PushCallback` could not push an adapter named `scheduler_bot`.
- **Cause.** The snapshot omitted every name that matches `scheduler*`.
- **Fix.** A directory with an `adapter_config.json` is kept.
- **Test.** `test_pushes_an_adapter_that_is_named_like_trainer_state` in `python/tests/test_training_start.py`.
- **Cost.** None.
