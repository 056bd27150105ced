# Text model adapter is refused

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** An adapter of a multimodal model's text part was refused as another architecture.
- **Cause.** The submodel's config was compared with the whole model's.
- **Fix.** A submodel's config is [compared with the nested config of its type](text-model-config-is-not-compared.md).
- **Test.** `test_compares_the_config_of_a_submodel` in `python/tests/test_training.py`.
- **Cost.** None.
