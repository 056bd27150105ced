# Live model with overlapping tensors holds other bytes

- **Found by** an independent model-run test of the clients.
- **Symptom.** With a decoder tied to the encoder's transpose, one stored copy overwrote the other without an error.
- **Cause.** Only identical views counted as tied.
- **Fix.** Views that share an element without being identical are refused. Address ranges cannot decide that, since the parts of a fused tensor interleave, so a mask of the elements does.
- **Test.** `test_refuses_a_model_that_would_compute_other_values`, `test_accepts_views_that_interleave`.
- **Cost.** Such a model is refused even while its stored copies agree. The start briefly takes a byte for each element of one fused tensor.
