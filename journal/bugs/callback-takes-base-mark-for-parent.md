# Callback takes base mark for parent

- **Found by** an independent model-run test of the clients.
- **Symptom.** Every push of a run failed with `version_not_found`.
- **Cause.** A Hub download has the base's config, whose mark was that of another pool.
- **Fix.** [The weights decide](callback-subtracts-stale-version-mark.md).
- **Test.** The script, and `test_the_weights_override_a_stale_version_mark` in `python/tests/test_training_start.py`.
- **Cost.** None.
