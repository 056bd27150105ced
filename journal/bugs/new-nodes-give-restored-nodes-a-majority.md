# New nodes gave restored nodes a majority

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Two of five nodes were restored from a backup, and started beside two new nodes without reaching the others. All four served
  a retracted delta.
- **Cause:** The majority of a cold start counted the current directory, which includes the new nodes.
- **Fix:** A node also needs a majority of the members that its disk listed, and saves no members before its catch-up. A node that remembers
  none waits once it has heard of one that does.
- **Test:** `new_nodes_give_no_majority_and_follow_the_others` in `testing/sim/tests/cold_start.rs`.
- **Cost:** New nodes at new addresses no longer make up for dead ones in a stopped fleet, which then needs `--whole-fleet-start`.
