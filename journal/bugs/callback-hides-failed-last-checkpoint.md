# Callback hides failed last checkpoint

- **Found by** an independent model-run test of the limits that the documents admit.
- **Symptom.** `train()` returned normally although the pool lacked the last checkpoint.
- **Cause.** Every failure was only logged.
- **Fix.** `on_train_end` raises the error of the last checkpoint. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_only_a_failure_of_the_last_checkpoint_fails_the_training` in `python/tests/test_training.py`.
- **Cost.** The code after `train()` does not run unless it catches the error. The checkpoint stays on disk.
