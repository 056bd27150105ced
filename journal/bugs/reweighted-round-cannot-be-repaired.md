# A round whose weights had changed could not be repaired

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a restore from a backup, the repair of a folded base gave `version_not_found` if a weight had changed both before and after the fold.
- **Cause:** A fold's records have no weights, and [the node tried](restored-round-cannot-be-repaired.md) only the first and the last ones.
- **Fix:** It then replays the slot writes of the folded contributions in the order of their times, and compares the digest after each change of a weight. That needs no new record, so it covers earlier folds.
- **Limit:** It misses a combination of weights that this order never gives, as when a partition has hidden an earlier change of another contribution from the fold. So [new folds record their weights](folded-variant-cannot-be-repaired.md).
- **Cost:** Such a request reads all records of the pool, 256 at a time.
- **Test:** The system test `a_folded_version_can_be_repaired_without_any_history_after_changes_of_a_weight`.
