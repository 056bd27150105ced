# A trained orthogonal adapter counts as new (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** On a BF16 model, 20 folded steps count twice.
- **Cause:** `_has_zero_product` allows for the rounding of the base weight's dtype, which exceeds that training.
- **Options:** Ask for `parent=` whenever the tolerance could hide a training. No fix has been tried.
- **Test:** `trained_orthogonal_adapter_repeats_round`, an expected failure.
