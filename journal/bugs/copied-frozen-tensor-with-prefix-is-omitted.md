# Copied frozen tensor with prefix is omitted

- **Found by** an independent model-run test of the clients.
- **Symptom.** A frozen tensor that was copied from another was omitted from a `PeftModel`'s push.
- **Cause.** A name that the file has without the class's prefix counted as renamed, so any tensor of its shape matched.
- **Fix.** A name that differs from a stored one by one leading segment is compared only by name.
- **Test.** `test_finds_a_copied_tensor_despite_a_base_model_prefix` in `python/tests/test_training_start.py`.
- **Cost.** None.
