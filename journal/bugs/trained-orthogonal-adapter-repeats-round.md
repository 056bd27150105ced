# A trained orthogonal adapter counts as new

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** On a BF16 model, 20 folded steps counted twice.
- **Cause:** `_has_zero_product` allowed for the rounding of the base weight's dtype, which exceeds that training.
- **Fix:** PEFT rounds new factors to that dtype and then widens them to F32, so they count as new only while that dtype still has every value.
- **Cost:** In a later round, new orthogonal factors that are kept in 16 bits need `parent=`.
- **Test:** `test_orthogonal_factors_are_untrained_until_their_product_changes`.
- **Limit:** Factors that were trained in 16 bits, and then loaded in F32, needed [a second fix](widened-orthogonal-adapter-repeats-round.md).
