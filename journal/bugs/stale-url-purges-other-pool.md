# A purge destroyed an earlier pool of the same name

- **Found by:** An independent model-run test of clients.
- **Symptom:** With a cut-off node as the first URL, `pool delete --purge` purged the deleted pool, and left the one that had the name.
- **Cause:** The command listed the pools at the cut-off node, and wrote through the next one.
- **Fix:** A command reads its target only from a node that has synchronized with 2 peers.
- **Test:** `commands_choose_their_target_at_a_node_that_has_peers` in `crates/cli/tests/system/stale_nodes.rs`, and `testing/cases/bugs/stale_url_purges_other_pool.py`.
- **Cost:** One round trip to the peers for each command; see [synchronized-answers.md](../synchronized-answers.md).
