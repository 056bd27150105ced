# Refrozen scalar is omitted

- **Found by** an independent model-run test of the fixes.
- **Symptom.** CLIP's `logit_scale` was dropped if it was trained and then frozen.
- **Cause.** Stored tensors without dimensions were not compared.
- **Fix.** They are compared like the others.
- **Test.** `test_compares_a_frozen_scalar` in `python/tests/test_training_start.py`.
- **Cost.** None.
