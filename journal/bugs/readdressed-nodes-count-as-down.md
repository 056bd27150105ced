# Nodes that had moved counted as down

- **Found by:** An independent model-run test of operations.
- **Symptom:** After 3 nodes had changed their addresses, `pull --includes` of a replaced contribution gave `catching_up` for 7 days.
- **Cause:** `check_contradiction` counted addresses.
- **Fix:** It counts the node ids that have not answered.
- **Test:** `a_node_that_has_moved_is_not_silent` in `crates/protocol/src/core/staleness_tests.rs`, and `testing/cases/bugs/readdressed_nodes_count_as_down.py`.
- **Cost:** None.
