# Evaluated rwkv adapter halves weights

- **Found by** an independent model-run test of the fixes.
- **Symptom.** After an evaluation, an RWKV adapter was pushed with frozen matrices that were divided by a power of two.
- **Cause.** `RwkvModel` rescales them in place, which looked like training.
- **Fix.** The comparison and the push use a copy with the scale of training mode. A rescaled matrix that `save_pretrained` writes is refused.
- **Test.** `test_undoes_the_scaling_of_an_evaluated_rwkv_model` and `test_refuses_the_saved_matrices_of_an_evaluated_rwkv_model` in `python/tests/test_training_start.py`.
- **Cost.** Those matrices are copied in memory. In F16 the division can round small values, and the matrix then counts as changed. A checkpoint directory or a state dict does not show the rescaling.
