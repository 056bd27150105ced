# A failed `--exec` was never repeated

- **Found by:** an independent model-run test of the limits that the journal and the documents admitted.
- **Symptom:** One failure left the consumer on a model with a retracted contribution until a later write.
- **Cause:** The failure was only a warning.
- **Fix:** The command runs again after 1 s, and at doubling delays up to 60 s, until it succeeds or there is another version.
- **Test:** `repeats_a_failed_command` in the system tests.
- **Cost:** A command that always fails now runs every minute.
