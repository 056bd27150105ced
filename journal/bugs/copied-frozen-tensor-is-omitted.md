# Copied frozen tensor is omitted

- **Found by** an independent model-run test of the clients.
- **Symptom.** A frozen tensor that was copied from another one was not pushed.
- **Cause.** It counted as unchanged if it equalled any stored tensor of its shape.
- **Fix.** That fallback applies only to a name that the files lack.
- **Test.** `test_pushes_a_frozen_tensor_that_was_copied_from_another`.
- **Cost.** None.
