# An upgrade after replacements stopped the fleet

- **Found by:** an independent model-run test of upgrades and operations.
- **Symptom:** After every node had been replaced at a new address, the upgrade script stopped the last serving node, and no upgraded one
  became ready.
- **Cause:** The upgraded nodes make a cold start, whose majority counted the replaced members, which stay listed for 7 days.
- **Fix:** Members that the earlier release had marked down don't count unless they run.
- **Test:** `an_upgrade_needs_a_running_majority_of_the_nodes_that_were_up` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** A backup that the earlier release wrote during a partition needs only a majority of its side.
