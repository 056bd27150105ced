# Adapter of fine tuned pull drops training

- **Found by** an independent model-run test of the fixes.
- **Symptom.** An adapter of a fine-tuned pull was accepted, and the served model lacked the fine-tuning.
- **Cause.** Any model with `_mergemesh_version` in its config counted as a version.
- **Fix.** The named model is compared with the version that its mark names.
- **Test.** `test_refuses_an_adapter_of_a_fine_tuned_version` in `python/tests/test_parents.py`.
- **Cost.** An adapter of a version that was saved again takes a download of that version. It needs `--force` in `merge`, and in `push` if the version is gone and is not the `--parent`.
