# Adapter on loaded state dict is refused

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A `PeftModel` with saved modules was refused as trained on another base, if `load_state_dict` had put its parent's weights into the base. Release `1060378` pushed it correctly.
- **Cause.** Its config still names the base, which `push` compared with the parent.
- **Fix.** The Python package removes that name if the tensors outside the adapter differ from the named files and equal a version.
- **Test.** `test_accepts_saved_modules_on_the_loaded_state_dict_of_the_parent` in `python/tests/test_start_weights.py`.
- **Limit.** The adapter's directory has no such evidence, and still needs `--force`.
