# An adapter of a linear probe drops the trained head

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The pool's base has a zero head. A team trains that head, saves the model, trains LoRA factors on it, and pushes the adapter's directory.
  `push` accepts it without a warning, and the served model has the base's loss of 2.303 instead of 0.249.
- **Cause:** Since 11d3fbcf, `compare_tensor` also ignores a head if the base's values are closer to zero than to the named model's. By that formula, it ignores any
  head whose update is larger than its initial values, so a trained head counts as one that was replaced before the pool's creation.
- **Earlier builds:** 83ade6d6 and release `1060378` have the bug too.
- **Fix:** Open. The values alone do not tell the two cases apart. `push` could refuse or warn if an ignored head is not in the adapter.
- **Test:** The script of this name.
