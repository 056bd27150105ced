# A live update reset a cached tensor but not its validity flag

- **Found by:** an independent model-run test of the fixes for followers.
- **Symptom:** `forward` assigned a derived tensor, and recorded that with `set.discard` or `setattr`. After an update, the module computed with the tensor's initial zeros: 0.0 instead of 1.0, without an error. It is a regression of [the fix for settings](live-update-reverts-setting-beside-counter.md). Release 3e43869e gives the retracted version's 1.25.
- **Cause:** If `forward` assigns every changed tensor, `list_cache_names` returns only the assigned names and the containers of functions that insert. It omits a container from which `forward` removes, and a flag that `setattr` stores.
- **Fix:** A container from which `forward` removes belongs to the cache too. If its code names `setattr`, `vars` or the like, every attribute of a module with a cache is reset.
- **Cost:** Such a module's other settings are reverted with its cache.
- **Test:** `testing/cases/bugs/live_update_resets_cache_without_flag.py`.
