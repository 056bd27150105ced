# A restored node served a channel's dropped version

- **Found by:** An independent model-run test of operations.
- **Symptom:** `production` resolved to a version that was 4 moves old and had a retracted delta, until the node had fetched a newer one.
- **Cause:** After a start, any version of the channel that the disk held was a candidate.
- **Fix:** Only the three versions that the channel pins are.
- **Test:** `serves_only_a_pinned_version_from_its_disk_after_a_start` in `crates/protocol/src/publish/channels.rs`, and `testing/cases/bugs/restored_node_serves_old_channel.py`.
- **Cost:** A node that restarts 3 or more moves behind answers `catching_up` for the channel until it has the current version.
