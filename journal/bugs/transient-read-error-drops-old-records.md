# A passing read error during a scrub drops the old records

- **Found by:** a model-run design review, and shown by an independent model-run test of its leads.
- **Symptom:** With over 65,536 records, 8 s of EIO made each node shrink its log and exit. After the restart, the oldest pool and its pushes were gone.
- **Cause:** `RecordLog::write_archive` skipped each record whose read failed, and renamed the result over the only log.
- **Fix:** Reading an old record gives the record, damage or an error. An error ends the rewrite before its rename; see [Read errors are not damage](../read-errors.md).
- **Test:** `a_rewrite_changes_nothing_while_an_old_record_is_unreadable`.
