# MoE adapter of merge is refused

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A plain LoRA `PeftModel` on a merged mixture of experts was refused.
- **Cause.** The loader fuses the experts, so they equalled no stored tensor and counted as trained.
- **Fix.** A frozen tensor is compared only if the files have its name and shape. See [the design](pushing-what-was-trained.md#a-model-with-an-adapter).
- **Test.** `test_saves_no_frozen_experts_that_the_loader_fuses` in `python/tests/test_training.py`.
- **Cost.** A parameter that was trained and then frozen is omitted in that case, as in earlier releases.
