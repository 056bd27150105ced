# `retract PREFIX` retracted another contribution

- **Found by:** An independent model-run test of the other tests' leads.
- **Symptom:** Right after a push with the same 4 digits, a node with a slow disk resolved the prefix to the older contribution.
- **Cause:** The listing came from the records that the node had stored so far.
- **Fix:** The node first fetches and stores the records of every peer that answers. A prefix without a match is looked up again at such a node, also for a read.
- **Test:** `commands_choose_their_target_at_a_node_that_has_peers` in `crates/cli/tests/system/stale_nodes.rs`, `a_refresh_is_conclusive_only_with_enough_distinct_nodes_and_their_records` in `crates/protocol/src/core/staleness_tests.rs`, and `testing/cases/bugs/prefix_lookup_skips_synchronization.py`.
- **Cost:** One round trip to the peers for each command; see [synchronized-answers.md](../synchronized-answers.md).
