# MoE adapter of merge is refused

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A plain LoRA `PeftModel` on a merged mixture of experts was refused.
- **Cause.** The loader fuses the experts, so they equalled no stored tensor and counted as trained.
- **Fix.** A frozen tensor is compared in the form that `save_pretrained` would give it. See [the design](../pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_compares_frozen_experts_that_the_loader_fuses` in `python/tests/test_training.py`.
- **Cost.** None.
