# A backup silently omitted an unreadable retained payload

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After one EIO, `create` exited with 0 without a deleted pool's payload, and without a warning.
- **Cause:** It took every failed copy of a retained payload for an eviction.
- **Fix:** It lists the files again, which also finds a rebased one, and makes up to 4 attempts in 5 s. A warning names each payload that the node still lists and the backup lacks.
- **The same mistake:** `create` ignored `records.unread-N`. It now includes those records, and fails while a block is unreadable, as it does for `records.log`.
- **Cost:** A node with a bad sector in a kept log cannot be backed up until that file is deleted. Each backup lists the payloads once more.
- **Test:** `a_backup_names_a_retained_payload_that_it_cannot_read`, `a_backup_includes_the_records_of_a_kept_log_or_fails`, and the script `backup_omits_unreadable_retained_file`.
