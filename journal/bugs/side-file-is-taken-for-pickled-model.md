# Side file is taken for pickled model

- **Found by** an independent model-run test of inputs.
- **Symptom.** A small safetensors file beside `pytorch_model.bin` was pushed as the model.
- **Cause.** Any single safetensors file was taken.
- **Fix.** Beside a pickled model, only a variant of the model's name is. `transformers_weights` in a config is obeyed too.
- **Test.** `test_takes_no_side_file_for_a_pickled_model`.
- **Costs.** None.
