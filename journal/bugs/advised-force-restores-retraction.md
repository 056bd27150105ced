# Advised force restores retraction

- **Found by** an independent model-run test of the fixes.
- **Symptom.** The refusal of an adapter with saved modules advised `--force`, after which another team's update survived its retraction.
- **Cause.** The message assumed that `--parent` was given. Without it, `--force` subtracts the base.
- **Fix.** The message advises `--parent` with the directory's current digest.
- **Test.** The script, and `test_the_refusal_of_saved_modules_names_the_digest` in `python/tests/test_parents.py`.
- **Cost.** None.
