# An upgrade after replacements stopped the fleet

- **Found by:** an independent model-run test of upgrades and operations.
- **Symptom:** After every node had been replaced at a new address, the upgrade script stopped the last serving node, and no upgraded one
  became ready.
- **Cause:** The upgraded nodes make a cold start, whose majority counts the replaced members, which stay listed for 7 days. `/readyz` hid
  that until the last old node had stopped.
- **Fix:** The first upgraded node reports it, so the script stops while the old side serves. Not counting members that are down was tried,
  and [lost a write](partitioned-upgraded-minority-accepts-writes.md): a disk cannot tell a replacement from a partition.
- **Test:** `an_upgrade_needs_a_running_majority_and_says_early_that_it_has_none` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** Such an upgrade needs `--whole-fleet-start`.
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
