# A pull that could not write its lockfile replaced the output

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With the lockfile on a full disk, the command failed, and the lockfile named another model than the output had.
- **Cause:** The lockfile was written only after the output's rename.
- **Fix:** It is staged before that, and renamed if the output has changed, also after an error.
- **Test:** `a_pull_that_cannot_write_its_lockfile_keeps_the_output` in the system tests.
- **Cost:** A failed pull may leave a hidden `.partial` file beside the lockfile, which the next write deletes.
