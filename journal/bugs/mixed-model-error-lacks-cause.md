# Mixed model error lacks cause

- **Found by** an independent model-run test of the fixes.
- **Symptom.** The push of a `PeftMixedModel` failed with an unrelated error.
- **Cause.** PEFT cannot save such a model, and nothing checked its class.
- **Fix.** `push` and the start of `train()` refuse it, and name `merge_and_unload()`.
- **Test.** `test_refuses_a_mixed_model_before_its_training` in `python/tests/test_training_start.py`.
- **Cost.** None.
