# Text model config is not compared

- **Found by** an independent model-run test of the fixes.
- **Symptom.** An adapter of a multimodal model's text part was accepted with another RoPE scaling.
- **Cause.** A submodel's config was omitted, since it differs from the whole model's.
- **Fix.** It is compared with the base's nested config of the same `model_type`. None of 714 default submodel configs of `transformers` 5.27 was refused.
- **Test.** `test_compares_the_config_of_a_submodel` in `python/tests/test_training.py`.
- **Cost.** For 69 of those configs, `push` warns of keys that only one side has.
