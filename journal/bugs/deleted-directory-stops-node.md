# A deleted subdirectory stopped a node until its restart

- **Found by:** an independent model-run test of operations.
- **Symptom:** After `models/`, `payloads/` or `history/` was deleted under a running node, it stopped serving or recording versions, and
  blamed its peers.
- **Cause:** Only the start created the directories, and the history appended to a segment that was gone.
- **Fix:** The node creates missing subdirectories every 5 s. The history starts a new segment if its last one is missing or too short.
- **Test:** `a_running_node_recovers_from_the_deletion_of_its_subdirectories` in the system tests, and
  `starts_a_new_segment_after_a_deleted_one` in `crates/store`.
- **Cost:** Three `stat` calls every 5 s.
