# Callback subtracts stale version mark

- **Found by** an independent model-run test of the clients.
- **Symptom.** After `load_state_dict`, `PushCallback` counted another team's delta twice, and kept it after its retraction.
- **Cause.** The config's mark overrode `parent=` without a comparison of weights.
- **Fix.** If the two name different versions, the model's weights decide. If they equal neither, `train()` refuses.
- **Test.** `test_the_weights_override_a_stale_version_mark` in `python/tests/test_training_start.py`.
- **Cost.** A read of the model at the start of such a run.
