# Callback misses inheritance of wrapped model

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Without `parent=`, `PushCallback` pushed a pulled model inside a `torch.nn.Module`, and the other teams' updates survived their retraction.
- **Cause.** The `Trainer` saves no config of such a model, so only the heuristic applied.
- **Fix.** The callback adds the inner model's config to what it pushes, unless the pool does not know the marked version: its base may wrap another pool's version.
- **Test.** `test_refuses_a_wrapped_version_without_a_parent` in `python/tests/test_start_weights.py`, and the script `callback_misses_inheritance_of_wrapped_model`.
- **Cost.** One request at the start of such a run.
