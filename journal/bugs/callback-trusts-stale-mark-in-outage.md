# Callback trusts stale mark in outage

- **Found by** a review of [a related fix](callback-subtracts-stale-version-mark.md).
- **Symptom.** If no node resolved `parent=`, a run after `load_state_dict` took the version in its config as its parent. A second pulled directory as `parent=` was refused, although the model had its weights.
- **Cause.** The weights were compared only if both digests were known, and `select_parent` refused before that comparison.
- **Fix.** The weights decide in both cases.
- **Test.** `test_an_outage_does_not_confirm_a_stale_version_mark` and `test_the_weights_select_one_of_two_pulled_directories` in `python/tests/test_training_start.py`.
- **Cost.** During an outage, `train()` refuses a name as `parent=` if the loaded directory no longer has the model's weights.
