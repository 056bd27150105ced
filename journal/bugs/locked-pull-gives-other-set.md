# A pull with a lockfile wrote another model

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** It exited with status 0 after a concurrent activation had changed a weight.
- **Cause:** The node derives a variant under another recipe again for the download, and nothing compared that with the lockfile.
- **Fix:** The request has the lockfile's weights, and the output changes only if the download has its digest.
- **Test:** `the_lockfile_of_another_recipe_gives_its_model_or_fails` in the system tests.
- **Cost:** None.
