# Text model omits refrozen parameters

- **Found by** an independent model-run test of the fixes.
- **Symptom.** The text part of a pulled multimodal model lost the parameters that were trained and then frozen.
- **Cause.** It loads only `text_config`, which had no `_mergemesh_version`.
- **Fix.** `pull` marks `text_config` too, and the config of a diffusers model. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_a_text_model_names_the_version_that_it_loaded` in `python/tests/test_training.py`, and `marks_a_text_config_and_a_diffusers_config`.
- **Cost.** A pulled diffusers config differs from the pool's by that key.
