# Killed callback leaks snapshots

- **Found by** an independent model-run test of the clients.
- **Symptom.** Each killed run left its parent and up to 5 checkpoints in hidden directories of `output_dir`.
- **Cause.** Only the process that had created them deleted them.
- **Fix.** A run has one directory with a lock file, which it and its push processes hold. The start and the end of a run delete the directories whose lock is free.
- **Test.** `python/tests/test_training_restarts.py`, and the script `killed_callback_leaks_snapshots`.
- **Limit.** The directories of an earlier release, and those on a file system without `flock`, are not deleted.
