# A retracted contribution "was live"

- **Found by:** An independent model-run test of clients.
- **Symptom:** For the first 15 s of a partition, `pull --excludes` gave `conflict` at a cut-off node.
- **Cause:** `check_contradiction` counted the members that were marked down, and not those that were silent.
- **Fix:** Every node answers the question, and `conflict` needs fewer than 3 silent node ids.
- **Test:** `an_isolated_node_serves_what_it_has_and_denies_nothing` in `crates/cli/tests/system/stale_nodes.rs`, and `testing/cases/bugs/excludes_gives_false_conflict.py`.
- **Cost:** Each node sends a row of one byte for such a request.
