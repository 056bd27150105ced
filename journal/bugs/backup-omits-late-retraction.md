# A backup lacks a retraction that its node serves

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With fsyncs of 6 s, a node served a version without a retracted contribution, and `backup create` on that node exited with 0. The restored fleet served the contribution again.
- **Cause:** Such a retraction is only in `records.late` until the log has stored it, and `BackupSource::read_records` did not read that file.
- **Fix:** It reads the file before the log, since a node's start moves the records in that direction. An unreadable block fails the backup. The start and the backup are the only readers of a directory's records.
- **Cost:** One more small file for each reading.
- **Remains:** 3e43869e ignores the file. A node that is killed during a slow fsync and then goes back gets the retraction from its peers, as that release always does.
- **Test:** `a_backup_includes_the_late_records_or_fails`.

## Not a bug

The same test saw `backup create` hang or exit with 101 when strace injected EIO into every kind of `write`. In a repetition, each of 8 such runs had failed a write to the eventfd that wakes tokio's I/O driver, which then panics. No disk causes that error.
