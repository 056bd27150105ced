# The upgrade script stopped the last serving node

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** With 4 of 9 listed members down, no node served between the stop of the last old node and the end of the cold start.
- **Cause:** The early check of an upgrade's majority counted the last node, which the script stops before it joins.
- **Fix:** The check leaves one node out, unless only 3 are up.
- **Test:** `an_upgrade_needs_a_running_majority_and_says_early_that_it_has_none`, and the script of this name.
- **Cost:** Such an upgrade now stops at its first node, and needs `--whole-fleet-start`.
- **Superseded:** [Releases now link](../upgrades.md), so this fix and its tests are deleted.
