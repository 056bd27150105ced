# Another reader's download ended a running load

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** sentence-transformers 3.3 loaded modules of two versions without an error.
- **Cause:** Every download of a module with the token was credited to a load.
- **Fix:** Only requests by the name advance a load. See [running downloads](../running-downloads.md).
- **Test:** `a_download_by_commit_does_not_end_a_load_of_modules` in the system tests.
- **Cost:** None.
