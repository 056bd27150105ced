# Callback in search pushes earlier run

- **Found by** an independent model-run test of the clients.
- **Symptom.** A trial of `hyperparameter_search` pushed an earlier run's checkpoint.
- **Cause.** A trial saves to a directory that callbacks are not given.
- **Fix.** A checkpoint that is unchanged since the start of the run is refused.
- **Test.** `test_pushes_no_checkpoint_of_an_earlier_run`.
- **Cost.** Trials are not pushed.
