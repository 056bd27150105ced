# A pull failed for an output name of 242 characters

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** `pull` failed for a long file name that had worked before 0f66161c.
- **Cause:** The name of the output's lock adds 16 bytes, and so exceeded 255.
- **Fix:** A file beside the output uses the hash of the output's name if its own would be too long.
- **Test:** `variants::updates_an_output_whose_name_is_too_long_for_a_sidecar_suffix`.
- **Cost:** None.
