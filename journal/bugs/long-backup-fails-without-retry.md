# A long backup failed when the node deleted a file

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** In a copy of over 2 minutes, the second eviction failed `backup create` at once.
- **Cause:** Progress never reset the retry timeout, and a vanished file was an error even if it was optional.
- **Fix:** [Needed files are kept open](../backups-under-load.md), a vanished optional one is skipped, and the timeout counts from the last progress.
- **Test:** System test `a_run_outlasts_later_records_and_the_deletion_of_files`.
- **Cost:** The space of a needed file that the node deletes returns only after its copy.
