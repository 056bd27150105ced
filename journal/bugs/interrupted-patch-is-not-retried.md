# A pull failed at once if its node restarted during a patch

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** It exited with `unreachable`, without using its retry timeout.
- **Cause:** The patch's error was discarded, and a connection error alone counts as a wrong URL.
- **Fix:** The attempt reports the patch's error if it then cannot connect.
- **Test:** `testing/cases/bugs/interrupted_patch_is_not_retried.py`, which `scripts/test` runs.
- **Cost:** None.
