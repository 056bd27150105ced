# Callback pushes adapter of earlier run

- **Found by** an independent model-run test of the clients.
- **Symptom.** A full fine-tune in the `output_dir` of an earlier LoRA run pushed that run's adapter at every step.
- **Cause.** `PushCallback` took any `adapter_config.json` below the checkpoint.
- **Fix.** The model decides whether the checkpoint is an adapter, and the files of the other form are left out. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_the_callback_ignores_the_adapter_of_an_earlier_run` in `python/tests/test_training.py`.
- **Cost.** None.
