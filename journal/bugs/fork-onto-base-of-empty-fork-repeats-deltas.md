# `--base-pool` took a fine-tune for a repaired base

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** An empty version was forked onto a fine-tune of the merge. A fork onto that pool's base then served the deltas twice.
- **Cause:** `list_folded_bases` followed the ancestors across the uploaded base, and so found a common fold, which exempts a base from the sample.
- **Fix:** It follows only the folds that have led to the base.
- **Test:** `fork_onto_base_of_empty_fork_repeats_deltas`.
