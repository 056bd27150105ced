# `follow_model` refused a cache that `train()` clears

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** After one request, a module that followed the manual's advice was refused.
- **Cause:** The search for earlier caches ran before the calls of `train()`.
- **Fix:** It runs after them, and refuses only a value that they have left in place.
- **Test:** `test_accepts_an_earlier_cache_that_train_resets`.
