# A node with slow fsyncs acknowledged pushes that no node served

- **Found by:** An independent model-run test of client histories.
- **Symptom:** It acknowledged a push into a purged pool, and one of retracted bytes.
- **Cause:** The plan ignored records that were being stored, and those of the replicas.
- **Fix:** The write waits for those records, and is planned again.
- **Test:** `a_write_is_planned_again_with_the_records_that_its_node_is_storing` in `write/tests/guards.rs`, the simulation's `DelayedRequest`, and `testing/cases/bugs/lagging_node_acknowledges_lost_push.py`.
- **Cost:** Such a write waits for an fsync; see [write-guards.md](../write-guards.md).
