# An empty partial file kept retracted links

- **Found by:** An independent model-run diagnosis of failing seeds.
- **Symptom:** After a restart, a node kept three retracted payloads for good, as the links of a lost payload of which it had no valid chunk.
- **Cause:** Every partial file of a start counted as a possible copy of a replica, so its form was never given up.
- **Fix:** That ends with a scan that finds no valid chunk and has no read error.
- **Test:** `a_restored_file_without_a_valid_chunk_is_deleted_if_its_link_is_retracted` in `crates/protocol/src/core/copy_tests.rs`.
  With only this change on 3e43869e, the seed has the same trace until it deletes that file at 108.5 s, and passes.
- **Cost:** None.
