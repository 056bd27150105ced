# Cache deletes parent in use

- **Found by** a code reading in an independent model-run test of the clients.
- **Symptom.** A push with another parent deleted a running job's cached parent. If that version was gone, the job could not download it again.
- **Cause.** The cache counted its 7 days from the download.
- **Fix.** Each use renews the file's modification time.
- **Test.** `test_the_cache_keeps_an_old_parent_that_is_in_use` in `python/tests/test_training_restarts.py`.
- **Limit.** A job that pushes nothing for 7 days can still lose it.
