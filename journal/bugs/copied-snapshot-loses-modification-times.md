# Copied snapshot loses modification times

- **Found by** a code reading in an independent model-run test of the clients.
- **Symptom.** Without hard links, `push` could take a large sharded checkpoint of `PushCallback` for a save in progress, and refuse it.
- **Cause.** The copies had the times of their copying, in any order.
- **Fix.** A copy keeps its modification time.
- **Test.** `test_a_snapshot_without_hard_links_keeps_the_modification_times` in `python/tests/test_training_restarts.py`.
