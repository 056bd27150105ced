# Overlapping backups deleted each other's objects

- **Found by:** an independent model-run review of the code.
- **Symptom:** By the code, two runs of `backup create` could both exit with 0, and leave a backup that does not restore. A run also deleted any foreign file `objects/HASH`.
- **Cause:** The manifest was written unconditionally, and every object that it did not name was deleted.
- **Fix:** [A conditional commit, names with a generation, and a lease](../backup-commits.md).
- **Test:** System tests `backup::overlap`, also on SeaweedFS, and the unit tests of `crates/cli/src/backup/repository`.
- **Cost:** Backup format 2, which `3e43869e` refuses. An S3 server must support conditional writes. The run after a killed one waits 10 s.
