# Orthogonal factors that were trained in BF16 count as new (open)

- **Found by:** reading the fixes for lineage.
- **Symptom:** Factors that were trained in BF16 by less than their rounding, folded, and loaded in F32 pass `PushCallback`, and their delta counts twice.
- **Cause:** [The test for new factors](trained-orthogonal-adapter-repeats-round.md) allows for the rounding of BF16 while that dtype has every value.
- **Options:** No code was tried. Requiring `parent=` for all orthogonal factors on a 16-bit model would refuse every new run of that kind in a later round.
- **Test:** `widened_orthogonal_adapter_repeats_round`, which is expected to fail.
