# One node's unreadable history refused pushes and forks at the healthy nodes

- **Found by:** An independent model-run test of [the fix for unreadable histories](unreadable-history-gives-version-not-found.md).
- **Symptom:** While one node could not read a history segment of `round-2`, a push to that pool with a version of the previous round as its parent gave `internal` through every other node. So did a fork with such a base.
- **Cause:** The read error replaced every `version_not_found` of that pool. Clients and nodes take that code as the signal to search the next pool.
- **Fix:** Before it reports the read error, the node looks for the digest in the ancestors' records and in other pools' histories. If it finds it, the code stays `version_not_found`.
  The node decides, so the fix also covers clients of 3e43869e.
- **Cost:** While a history is unreadable, an unknown digest takes up to 16 more searches, in the ancestors first and then in the latest pools. A version of any further pool still gives `internal`.
  A version that two pools share gives `version_not_found` in the one whose history is unreadable.
- **Test:** `an_unreadable_history_does_not_end_the_search_for_a_version_of_another_pool` in `crates/cli/tests/system/history_copies.rs`.
