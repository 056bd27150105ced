# A node that had gone back still counted for the upgraded side

- **Found by:** an independent model-run test of upgrades and operations.
- **Symptom:** An upgraded minority became ready in a partition and acknowledged a push, which the way back deleted.
- **Cause:** A node that had been heard once counted for good.
- **Fix:** It counts only while the directory lists it as up.
- **Test:** `an_upgrade_needs_a_running_majority_and_says_early_that_it_has_none` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** A cold start also waits for the refutations of stale marks.
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
