# Live frozen model never changes

- **Found by** an independent model-run test of the clients.
- **Symptom.** A module from `torch.jit.freeze` reported each new digest, and never changed. Inductor's freezing also kept a convolution that it had folded with a batch norm.
- **Cause.** The coverage check asked only whether the pool has the model's tensors, and a frozen model has none.
- **Fix.** A frozen module or submodule, Inductor's option, and a model without any of the pool's tensors are refused. The option is local to a thread, so `hold_version` checks it too.
- **Test.** `test_refuses_a_model_that_would_compute_other_values`, `test_refuses_the_freezing_of_inductor`.
- **Cost.** The option is refused even if it folds nothing, or applies to another model.
