# A cut-off node denied acknowledged writes

- **Found by:** Independent model-run tests of clients and client histories.
- **Symptom:** It gave 404 for pools, pins and contributions, so clients asked no other URL, and a follower exited.
- **Cause:** `look_up_with_refresh` ignored whether any peer had answered.
- **Fix:** A denial needs the peers' answers, and is `catching_up` without them.
- **Test:** `an_isolated_node_serves_what_it_has_and_denies_nothing` in `crates/cli/tests/system/stale_nodes.rs`, and `testing/cases/bugs/stale_url_stops_failover.py`.
- **Cost:** A node without peers denies nothing; see [synchronized-answers.md](../synchronized-answers.md).
