# Resumed callback cancels contribution

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** A run that resumed into another `output_dir` subtracted a later version, which cancelled another team's contribution.
- **Cause.** `PushCallback` looked for the resumed checkpoint's parent in the new `output_dir`.
- **Fix.** The parent's digest is in the `Trainer`'s state, which it restores from any directory.
- **Test.** `test_the_callback_subtracts_the_version_at_the_start` in `python/tests/test_training.py`.
- **Cost.** With `restore_callback_states_from_checkpoint`, the `Trainer` logs a warning about that entry.
