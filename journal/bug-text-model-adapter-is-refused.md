# Text model adapter is refused

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** An adapter of a multimodal model's text part was refused as another architecture.
- **Cause.** The submodel's config was compared with the whole model's.
- **Fix.** A submodel's config is not added to the adapter.
- **Test.** `test_saves_no_config_of_a_submodel` in `python/tests/test_training.py`.
- **Cost.** Changes of a submodel's config are not detected.
