# A delayed activation undid later pushes

- **Found by:** An independent model-run test of client histories.
- **Symptom:** Activations that named their heads waited at a paused node, and then made newer checkpoints inactive.
- **Cause:** The head was compared only with the entry node's stored records.
- **Fix:** Replicas return the slot's later writes.
- **Test:** `a_write_is_planned_again_with_the_records_that_a_replica_has_or_is_storing` in `write/tests/guards.rs`, the simulation's `DelayedRequest`, and `testing/cases/bugs/delayed_activation_undoes_later_write.py`.
- **Cost:** A write waits for a concurrent one to its slot; see [write-guards.md](../write-guards.md).
