# The callback trusts an adapter that was loaded after a run

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** After one `train()`, a `PeftModel` loads an adapter with a saved `lm_head` from an earlier version. `PushCallback` accepts `parent="merged"` for
  the second `train()`, although docs/reference/python.md promises a refusal. A retracted update returns (coefficient 0.999, expected 0).
- **Cause:** `_verified_models` (c540defd) exempts the model object from `has_trained_absolute_values`, whichever adapter is active later.
- **Earlier builds:** 83ade6d6 has the bug too. Release `1060378` passes the script.
- **Fix:** The exemption holds only while the active adapter has the checksums of the end of a verified run.
- **Cost:** Such an adapter needs the whole digest after a run that ended with an exception, or after a training without the callback.
- **Test:** `test_an_adapter_that_is_loaded_after_a_run_needs_a_digest`, and the script of this name.
