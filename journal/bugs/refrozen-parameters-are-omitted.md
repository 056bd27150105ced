# Refrozen parameters are omitted

- **Found by** an independent model-run test of the limits that the documents admit.
- **Symptom.** `Client.push` dropped trained norms if `requires_grad_(False)` preceded it.
- **Cause.** `requires_grad` was taken as the evidence of training.
- **Fix.** Every tensor that differs from the files that the model loaded is pushed. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_pushes_parameters_that_were_frozen_after_their_training` in `python/tests/test_training.py`.
- **Cost.** A push of a `PeftModel` reads the whole model.
