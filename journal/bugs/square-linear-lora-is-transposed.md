# Square linear lora is transposed

- **Found by** an independent model-run test of inputs.
- **Symptom.** The square layers of a ViT beside a GPT-2 decoder got transposed updates.
- **Cause.** `fan_in_fan_out` has only the last adapted layer's value.
- **Fix.** The model type's exported `Conv1D` layers decide.
- **Test.** `test_orients_square_factors_in_a_model_with_linear_and_conv1d_layers`.
- **Costs.** Without a known model type, such an adapter of a mixed model is refused.
