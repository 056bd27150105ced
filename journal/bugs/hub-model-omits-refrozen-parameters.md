# Hub model omits refrozen parameters

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A `PeftModel` that was loaded through the Hub protocol, or whose files were gone, lost the parameters that were trained and then frozen.
- **Cause.** Frozen tensors were omitted whenever the loaded files were in doubt.
- **Fix.** They are compared with the parent or the base, which the hidden command `fetch-start` provides, and a remaining doubt is a refusal. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_compares_refrozen_parameters_with_the_parent` and `test_pushes_refrozen_parameters_without_the_source_files` in `python/tests/test_training.py`.
- **Cost.** Without the loaded files, a push downloads a model into the cache. Plain LoRA on a version that cannot be identified or is gone is refused, and must be pushed as a directory. `PushCallback` reads the model once more, at the start.
