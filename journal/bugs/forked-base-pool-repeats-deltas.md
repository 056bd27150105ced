# A forked base pool hides its mark

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `--base-pool` of a fork or a fold of a pool that was created from a marked fine-tune counted the deltas twice.
- **Cause:** `fetch_base_mark` skipped every pool with ancestors.
- **Fix:** It reads the pool's own mark, and that of each pool which was created with its base or with one that it has folded.
- **Cost:** A listing, and up to three requests for each such pool. A fork of the fine-tune's pool onto a clean base keeps the mark, and is refused as `--base-pool`; the clean base's own pool is accepted.
- **Test:** `test_a_fork_refuses_a_base_pool_that_was_trained_from_its_version`.
