# Commands succeeded with another target or no effect

- **Found by:** An independent model-run test of clients.
- **Symptom:** `retract`, `unpin`, `pool delete`, `pin` and `promote` exited with 0 after reading their target from a cut-off node.
- **Cause:** Their reads needed no quorum, and only the write failed over.
- **Fix:** Those reads need a node that has synchronized. For `latest`, it must also serve the writes that it has stored.
- **Test:** `commands_choose_their_target_at_a_node_that_has_peers` in `crates/cli/tests/system/stale_nodes.rs`, and `stale_url_gives_false_success.py` and `lagging_node_pins_earlier_version.py` in `testing/cases/bugs/`.
- **Cost:** One round trip to the peers for each command; see [synchronized-answers.md](../synchronized-answers.md). A pin of `latest` waits for the node's lag, and fails after 20 s.
