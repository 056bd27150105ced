# A folded variant could not be repaired

- **Found by:** an independent model-run test of the fixes for storage.
- **Symptom:** After a restore from a backup, the repair of a folded variant gave `version_not_found` if its weights had never been current together.
- **Cause:** A fold's records had no weights, and [the replay of the slot writes](reweighted-round-cannot-be-repaired.md) never gives such a combination.
- **Fix:** Record kind 25 has the weights of its contributions.
- **Earlier folds:** Kind 23 has none. It holds the folds of 3e43869e, those before the finalization, and the contributions that an ancestor had retracted. After the replay, the node tries each combination of the weights that the contributions have had.
- **Still open:** Only the set digest shows the weights, so that search is exponential, and ends after 4 million contributions in all sets: about 100,000 combinations of 40. It also misses a weight that only `with_weights` has given.
- **Cost:** 4 bytes for each folded contribution, which count toward the size limit of a fork's records.
- **Test:** The system test `a_folded_variant_can_be_repaired_without_any_history`. The script `previous_folded_variant_cannot_be_repaired`. `the_search_has_each_combination_of_many_changed_weights` is an expected failure.
