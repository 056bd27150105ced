# Partial checkpoint is taken for delta

- **Found by** an independent model-run test of inputs.
- **Symptom.** Trained norms without `--checkpoint` were doubled.
- **Cause.** The base's sample had only large tensors.
- **Fix.** The node and `merge` sample the tensors that the delta has. A norm's small spread no longer hides the match.
- **Test.** `test_refuses_trained_norms_as_a_delta`.
- **Costs.** The refusal comes after the upload.
