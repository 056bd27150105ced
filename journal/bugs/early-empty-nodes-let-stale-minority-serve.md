# Empty nodes that started first let a stale minority serve

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** 3 empty nodes of a cut-off site started 9 s before one old disk of 9. All four served a retracted contribution, and accepted a revoked token.
  Such nodes also never copied the version history.
- **Cause:** The empty nodes had caught up as a new fleet, and kept that state when they adopted the old disk's. For the old disk they were a running fleet, so it needed no majority.
  Empty nodes that had restarted were also a majority of the members that they remembered, which were each other.
- **Fix:** An adoption discards the catch-up with its evidence, and the saved members. Every step of a start follows again, which replaces [the special case for retained files](early-empty-nodes-skip-retained-files.md).
  If the empty nodes have taken a write, a union would have the same effect. So `fleet unite` refuses a fleet whose reachable nodes all lack their majority.
- **Cost:** Such a node answers `catching_up` again until the fleet has its majority. A survivor whose empty nodes have new addresses needs `--whole-fleet-start` in either order, as the manual says.
- **Test:** The two tests of empty nodes in `testing/sim/src/membership_tests.rs`, `a_union_refuses_a_minority_of_a_stopped_fleet_unless_its_start_is_declared`, and the script `early_empty_nodes_skip_retained_files` for the history.
