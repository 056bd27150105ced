# A purge confirmed the deletion of a restored pool

- **Found by:** the simulation, as `ThreeReplicas` in seed 85001054 of `5c5e13c`.
- **Symptom:** A restore undid a concurrent purge. A node that had only the purge acknowledged the next deletion as a duplicate, and the
  pool stayed. No release had this.
- **Cause:** The plan skipped the check of the revision for any purged pool, although a restore can now undo a purge.
- **Fix:** A deletion or a purge of a later revision than the node's is refused.
- **Test:** `a_purge_confirms_no_deletion_that_follows_a_concurrent_restore` in `crates/protocol`.
- **Cost:** None.
