# Callback skips preemption checkpoint

- **Found by** an independent model-run test of the clients.
- **Symptom.** The checkpoint that `enable_jit_checkpoint` saves on SIGTERM was neither pushed nor reported.
- **Cause.** The Trainer does not call `on_save` for it.
- **Fix.** The end of the training pushes a later checkpoint that this run has saved. If that adapter lacks trained tensors and the model has changed since, it is refused. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_the_callback_pushes_the_checkpoint_of_a_preemption` in `python/tests/test_training.py`.
- **Cost.** A preempted run ends later by one push.
