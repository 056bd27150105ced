# A team's pin redirected an admin's rollback

- **Found by:** an independent model-run test of write semantics.
- **Symptom:** A team pinned its version under the 12-digit prefix of an earlier digest. A rollback to that prefix made the team's version
  live.
- **Cause:** The command line preferred a name to a digest prefix.
- **Fix:** A text that is both, for different versions, gives `conflict`. Refusing such names at their creation would miss later digests,
  and those of other nodes.
- **Test:** `refuses_a_name_that_is_a_prefix_of_another_version` in `crates/cli/tests/system/versions.rs`.
- **Cost:** A short numeric name can collide by chance, and a write then needs the whole digest. A read still prefers a name of under 8
  characters, so that a pin such as `1000` keeps working.
