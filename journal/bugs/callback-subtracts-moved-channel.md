# Callback subtracts moved channel

- **Found by** an independent model-run test of clients.
- **Symptom.** With `parent="production"`, a promotion during the training made the next push cancel another team's delta.
- **Cause.** The name, or the directory, was resolved at each push.
- **Fix.** At the start the callback hard-links the pulled model that was loaded, and writes its digest into each checkpoint for a resumed run. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_the_callback_subtracts_the_version_at_the_start` in `python/tests/test_training.py`.
- **Cost.** The parent's disk space stays in use during the run. It is copied if `output_dir` is on another file system.
