# An adapter ignores FP8 scales

- **Found by:** an independent model-run test.
- **Symptom:** An adapter had no effect on a base whose FP8 codes were cast to BF16, as the refusal of FP8 had advised.
- **Cause:** Only integer tensors counted as quantized. The update was added to the codes, which the loader multiplies by their scales.
- **Fix:** A float matrix with a scale tensor counts as quantized if the config has `quantization_config`. `pool create` refuses such a base, and a conversion refuses its update, also for an adapter whose base has no config.
- **Rejected:** The tensor names alone, since a trained parameter can be named `weight_scale`. The config alone, since it does not show which tensors are still codes.
- **Open:** A plain delta for such a pool of an earlier release is not checked.
- **Test:** `refuses_an_update_of_quantized_weights_that_are_stored_as_floats` in `crates/checkpoint/tests/conversion.rs`.
