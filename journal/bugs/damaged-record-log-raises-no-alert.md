# A damaged record log raised no alert

- **Found by:** an independent model-run test of operations.
- **Symptom:** The node logged the damage, and `mergemesh_corrupt_files_total` stayed 0.
- **Cause:** The log's thread counted nothing.
- **Fix:** It counts the damage that a start or a scrub finds.
- **Test:** `testing/cases/bugs/damaged_record_log_raises_no_alert.py`.
- **Cost:** None.
