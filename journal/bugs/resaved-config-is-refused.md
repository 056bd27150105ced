# Resaved config is refused

- **Found by** an independent model-run test of inputs.
- **Symptom.** Checkpoints of Qwen2-VL, Gemma, Qwen2-MoE, T5 encoders and Whisper decoders were refused after a plain load and save.
- **Cause.** Loading rewrites some values, and the raw ones were compared.
- **Fix.** The loaded values are compared.
- **Test.** `test_accepts_a_config_that_loading_rewrites` and `test_accepts_a_value_that_the_model_class_assigns`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
