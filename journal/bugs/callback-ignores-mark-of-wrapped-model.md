# Callback ignores mark of wrapped model

- **Found by** an independent model-run test of the clients.
- **Symptom.** If a `torch.nn.Module` wrapped a pulled model and the directory was pulled again, `PushCallback` subtracted the new version, so a retracted delta returned.
- **Cause.** Only the outer module's config was read for the loaded directory.
- **Fix.** The parent is selected and [verified](callback-trusts-parent-of-hub-load.md) for the pretrained model inside the wrapper.
- **Test.** `python/tests/test_start_weights.py`, and the script `callback_ignores_mark_of_wrapped_model`.
