# Pauses of retractions left the withdrawal of an outpaced node untested

- **Found by:** `a_node_that_retractions_outpace_withdraws_its_version_and_publishes_in_a_gap`, whose 12 seeds no longer had any withdrawal.
- **Cause:** Entry nodes now delay a stream of retractions until every node has merged. A node of the previous release does not, so the withdrawal is still needed.
- **Fix:** The scenario has `has_unpaused_retractions`: node 0 takes every retraction, never pauses, and merges 100 times as fast as the others. The seeds, the limits and the assertions are unchanged.
- **Test:** That test, and `the_oracle_reports_missing_and_needless_withdrawals`, which injects six defects into the same scenario.
  Its case of a slow disk now has a disk that refuses records, since a node publishes a retraction that its disk is only late with.
