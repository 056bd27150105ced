# Cache deletes parent in use

- **Found by** a code reading in an independent model-run test of the clients.
- **Symptom.** A push with another parent deleted a running job's cached parent. If that version was gone, the job could not download it again.
- **Cause.** The cache counted its 7 days from the download.
- **Fix.** Each use renews the file's modification time.
- **Test.** `test_the_cache_keeps_an_old_parent_that_is_in_use` in `python/tests/test_training_restarts.py`.
- **Second fix.** A run that saved nothing for 7 days still lost it. `PushCallback` now links a downloaded parent into its `output_dir`, like a pulled one.
  `test_a_run_keeps_a_gone_parent_that_the_cache_has_evicted` failed with `version_gone` before.
- **Cost.** One copy of the parent for each run, if the cache is on another file system than `output_dir`.
- **Limit.** A job that calls `push` itself, or that restarts, still needs the cache, the version or a pulled copy.
