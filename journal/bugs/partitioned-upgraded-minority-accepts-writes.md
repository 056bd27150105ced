# An upgraded minority accepted writes in a partition

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Three of seven nodes were upgraded while cut off. They acknowledged a push, which the way back deleted.
- **Cause:** An unreleased fix left the members that the earlier release had marked down out of the majority.
- **Fix:** They count again.
- **Test:** `an_upgrade_needs_a_running_majority_and_says_early_that_it_has_none` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** See [upgrade-after-replacements-stops-fleet.md](upgrade-after-replacements-stops-fleet.md).
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
