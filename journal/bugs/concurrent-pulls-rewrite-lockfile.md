# Concurrent first pulls rewrote their lockfile

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Two jobs with one new lockfile succeeded with different models.
- **Cause:** `pull` tested for the lockfile once, before its download.
- **Fix:** It creates the lockfile exclusively before it changes the output. If another command was faster, it pulls that version instead.
- **Test:** `a_pull_adopts_a_lockfile_that_was_created_during_its_download` in the system tests.
- **Cost:** The slower job downloads twice.
