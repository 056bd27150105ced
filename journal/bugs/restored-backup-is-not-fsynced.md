# A node confirmed restored files that nothing had fsynced

- **Found by:** an independent model-run test of earlier tests' leads.
- **Symptom:** A node was restored with `cp -a`, was a replica of a duplicate, and lost power. The payload and `format` then had 0 bytes.
- **Cause:** A final name was taken as proof of an fsync, which holds only for files that the node wrote.
- **Fix:** `DataDirectory::open` fsyncs every file and directory, and the ancestors. `syncfs` is one call, but waits for the dirty pages of
  every other program and node on the file system.
- **Test:** `testing/cases/bugs/restored_backup_is_not_fsynced.py`, which `scripts/test` runs.
- **Cost:** One fsync of a clean file for each stored file at a start.
