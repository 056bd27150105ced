# A write whose client disconnected had no log entry

- **Found by:** an independent model-run test of operations.
- **Symptom:** A push and a retraction took effect, and no log had their token's id.
- **Cause:** The entry was written with the response, by a future that a disconnect drops.
- **Fix:** Each authenticated write is also logged at its start, which covers a crash too.
- **Test:** `testing/cases/bugs/disconnected_write_is_not_logged.py`.
- **Cost:** A second log line for each write.
