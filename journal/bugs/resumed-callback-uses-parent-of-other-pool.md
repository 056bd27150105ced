# Resumed callback uses parent of other pool

- **Found by** an independent model-run test of the fixes.
- **Symptom.** After a resumption, a callback without a parent took that of another pool's callback, and each of its pushes failed.
- **Cause.** The Trainer's state had one digest for all callbacks.
- **Fix.** It has one for each pool name.
- **Test.** `test_a_resumed_run_has_a_parent_for_each_pool` in `python/tests/test_training_start.py`.
- **Cost.** A run that resumes into a pool of another name needs the whole digest as `parent=`.
