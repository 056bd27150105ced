# A node acknowledged writes to a truncated record log

- **Found by:** an independent model-run test of the fixes for storage.
- **Symptom:** After `records.log` was truncated in place, the node confirmed writes whose earlier records it no longer had on disk.
- **Cause:** Before an append, only the file's inode was compared.
- **Fix:** A log that is shorter than its records is rewritten before the next append.
- **Test:** The script `truncated_record_log_is_acknowledged`.
- **Cost:** A few `stat` calls for each append.
