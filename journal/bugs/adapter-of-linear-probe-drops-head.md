# An adapter of a linear probe drops the trained head

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The pool's base has a zero head. A team trains that head, saves the model, trains LoRA factors on it, and pushes the adapter's directory.
  `push` accepts it without a warning, and the served model has the base's loss of 2.303 instead of 0.249.
- **Cause:** Since 11d3fbcf, `compare_tensor` also ignores a head if the base's values are closer to zero than to the named model's. By that formula, it ignores any
  head whose update is larger than its initial values, so a trained head counts as one that was replaced before the pool's creation.
- **Earlier builds:** 83ade6d6 and release `1060378` have the bug too.
- **Fix:** The values do not tell the two cases apart, so `push` refuses both, unless the adapter saves that head. The comparison also covers vectors outside the layers, such as a head's bias.
- **Test:** `test_an_adapter_of_a_model_with_another_head_needs_its_own` in `python/tests/test_parents.py`.
