# Adapter of earlier version in custom cache is refused

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Plain LoRA on a model from `cache_dir=` was refused after another push.
- **Cause.** A model records neither its cache nor its commit.
- **Open.** An attempt found the cache through `/proc/self/maps`. It worked for a constructed cache, but not for a real download, for a reason that is not known. A model that was converted to another dtype keeps no mapping anyway.
- **Test.** The script `adapter_of_earlier_version_in_custom_cache_is_refused`, an expected failure.
