# A failed fsync deleted a durable copy

- **Found by:** An independent model-run diagnosis of failing seeds, from seed 961008171.
- **Symptom:** A node returned to an alternate copy that had been durable for an acknowledged push, fsynced it again, and deleted it when that failed.
- **Cause:** The node remembered one durable file for each payload, and only from a demotion. A partial file of a start, which may be a replica's copy under repair, was not protected either.
- **Fix:** `ConfirmedFiles` has every file that was ever durable or that a start found. A failed fsync of one causes a scan, and [its deletion needs evidence](../payload-file-evidence.md).
- **Test:** `a_failed_fsync_deletes_no_file_that_may_have_been_durable` in `crates/protocol/src/core/copy_tests.rs`.
- **Cost:** One file id in memory for each payload file.
