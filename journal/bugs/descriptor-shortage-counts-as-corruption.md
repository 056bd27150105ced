# A shortage of file descriptors counted as corruption

- **Found by:** an independent model-run test of operations.
- **Symptom:** During EMFILE, a scrub called every payload and the record log damaged, and fetched them again.
- **Cause:** A file that could not be opened had no valid chunk.
- **Fix:** A scan waits until it can open its file, and the log's scrub skips that pass.
- **Test:** `testing/cases/bugs/descriptor_shortage_counts_as_corruption.py`.
- **Cost:** A scan occupies its thread during the shortage.
