# A killed pull left the old lockfile beside the new model

- **Found by** an independent model-run test of earlier tests' leads.
- **Symptom.** After SIGKILL between two renames, the lockfile named another model than the output had.
- **Cause.** The two files are replaced separately.
- **Fix.** The pull first adds the next version to the old lockfile, under `pending_versions`. `pull` and `merge` refuse such a file. Deleting it instead was rejected, since the next pull would then silently take `latest`.
- **Cost.** One more synced write. A command that reads the lockfile between those renames is refused too.
- **Test.** `a_killed_pull_leaves_no_lockfile_that_silently_names_another_version` in the system tests.
