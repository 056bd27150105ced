# A Marian run could never resume

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** `PushCallback` reported two unrestored position embeddings, also after the remedy that it printed.
- **Cause:** The check of restored weights counted the trainable tensors of `_keys_to_ignore_on_save`.
- **Fix:** It omits them, since no checkpoint and no push has them.
- **Test:** `test_a_restart_ignores_the_tensors_that_no_checkpoint_saves`.
