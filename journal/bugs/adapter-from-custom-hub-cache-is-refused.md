# Adapter from custom hub cache is refused

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Plain LoRA on a merge that was loaded with `cache_dir=` was refused.
- **Cause.** A model does not name its cache, and only the base was tried instead.
- **Fix.** The served version is tried too, by `PushCallback` when the training begins. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_saves_no_frozen_tensor_without_its_source_files` in `python/tests/test_training.py`, and `test_the_callback_compares_with_the_version_that_was_served_at_its_start` in `python/tests/test_training_start.py`.
- **Cost.** One more download. Once the pool serves another version, `Client.push` still needs `parent=` or the adapter's directory.
