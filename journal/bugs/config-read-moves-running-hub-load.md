# Another thread's read of the config moved a running load

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** transformers 4.46 loaded shards of two versions without an error.
- **Cause:** A node kept one load for each process, and each request for the config replaced it.
- **Fix:** A process may have several loads, and the config selects no shards. See [running downloads](../running-downloads.md).
- **Test:** `another_thread_does_not_move_a_load_of_shards` in the system tests.
- **Cost:** A shard or module is refused if its process has unfinished loads of two versions, including one that failed within 60 s.
