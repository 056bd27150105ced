# Callback pushes frozen adapter

- **Found by** an independent model-run test of inputs and of clients.
- **Symptom.** With a frozen adapter `default` and a trained second one, every step pushed the frozen one, without a failure.
- **Cause.** `PushCallback` searched the checkpoint for `adapter_config.json`, and took the root directory if it found several.
- **Fix.** The callback pushes the adapter that the model has active. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_the_callback_pushes_the_active_adapter` in `python/tests/test_training.py`.
- **Cost.** None.
