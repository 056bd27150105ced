# A delayed purge destroyed a restored pool

- **Found by:** An independent model-run test of client histories.
- **Symptom:** A purge waited in the socket of a paused node, and then deleted the restored pool and a later push for good.
- **Cause:** Only the entry node's stored records were checked, and a purge beat every restore.
- **Fix:** Replicas return the restore, and a purge spares what it has not observed.
- **Test:** `a_write_is_planned_again_with_the_records_that_a_replica_has_or_is_storing` in `write/tests/guards.rs`, the simulation's `DelayedRequest`, `a_restore_undoes_a_concurrent_purge` and `a_purge_spares_a_concurrent_push_until_another_purge_observes_it` in `write/plan/tests/concurrency.rs`, `purge_destroys_unobserved_push.py`, and `testing/cases/bugs/delayed_purge_destroys_restored_pool.py`.
- **Cost:** A new record kind, and a second purge after concurrent writes; see [write-guards.md](../write-guards.md).
