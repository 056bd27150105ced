# A wait was complete at a node that lacked the write

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A node on the other side of a partition answered `complete` for a team's retraction, and served the delta.
- **Cause:** A `write_id` without a batch had only a timestamp.
- **Fix:** It also names the retraction's record, or the pool's latest one, and a node without that answers `not_observed`.
- **Test:** `testing/cases/bugs/wait_succeeds_at_node_without_write.py`.
- **Cost:** The wait of a request that changed nothing also needs an unrelated latest record.
