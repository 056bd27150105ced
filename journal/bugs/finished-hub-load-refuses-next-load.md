# A finished Hub load made the next one fail

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** After a load from the client's cache and a push, sentence-transformers 3.3 failed with `FileNotFoundError`.
- **Cause:** Only the download of a module ended a load, and a cached module is not downloaded.
- **Fix:** A load ends with its last request by the name. See [running downloads](../running-downloads.md).
- **Test:** `a_load_from_the_cache_ends_with_its_last_module_directory` in the system tests.
- **Cost:** A read of `modules.json` at the start of a load. A refused or aborted load still counts as running for 60 s.
