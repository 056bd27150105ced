# A terminated follower left a stale lockfile

- **Found by:** an independent model-run test of earlier tests' leads.
- **Symptom:** After SIGTERM the lockfile was one version behind the output, with status 0.
- **Cause:** The requests for the lockfile's origins came after the output's rename.
- **Fix:** They come before it, and nothing yields between the rename and the write.
- **Test:** `a_terminated_follower_leaves_the_lockfile_of_its_output` in the system tests.
- **Cost:** The output changes after those requests.
