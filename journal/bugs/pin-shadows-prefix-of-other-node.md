# A pin redirected a rollback at a node that had skipped the version

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The name was compared only with that node's log.
- **Cause:** Nodes publish different subsets of the versions.
- **Fix:** A write refuses every name of 12 to 39 hex digits, unless it starts its own version's digest. Shorter names are still compared
  only with that log, since dates and short Git hashes are ordinary names.
- **Test:** `refuses_a_name_that_is_a_prefix_of_another_version` in `crates/cli/tests/system/versions.rs`.
- **Cost:** Such a name needs the whole digest in a write.
