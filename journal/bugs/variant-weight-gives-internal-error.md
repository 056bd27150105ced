# A variant's overflowing weight gave `internal`

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** A `with_weights` value that is too high for a delta gave status 500, which clients retry.
- **Cause:** Only the merge checked the weight.
- **Fix:** A variant validates each weight as an activation does.
- **Test:** `variants::refuses_a_variant_whose_weight_overflows`, and the script of this name.
- **Cost:** A weight above every stored one reads the payload once more.
