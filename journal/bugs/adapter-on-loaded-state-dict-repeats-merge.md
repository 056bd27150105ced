# Adapter on loaded state dict repeats merge

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Plain LoRA on a model whose weights came from `load_state_dict` pushed the whole merge, which outlived its retraction.
- **Cause.** Every difference from the files of `from_pretrained` counted as training.
- **Fix.** A frozen parameter's difference counts only against the named parent, or in a pool without contributions. Otherwise the push needs an equal version, or is refused. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_takes_no_loaded_state_dict_for_training` in `python/tests/test_training_start.py`.
- **Cost.** Parameters that were trained from the base and frozen again are refused in a pool with contributions, until `requires_grad` is set on them. The search may download two models.
