# A forked base pool hides its mark (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `--base-pool` of a fork or a fold of a pool that was created from a marked fine-tune counts the deltas twice.
- **Cause:** `fetch_base_mark` skips every pool with ancestors.
- **Options:** Read the mark of the first ancestor with an uploaded base. No fix has been tried.
- **Test:** `forked_base_pool_repeats_deltas`, an expected failure.
