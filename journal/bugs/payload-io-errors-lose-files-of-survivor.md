# A read error at a start deleted or hid payload files

- **Found by:** A model-run reading of every place that deletes a payload file. An independent model-run test had seen the hidden packed payloads.
- **Symptom:** A start deleted a partial file whose trailer gave EIO, although a repair gives a replica's copy that name. Packed payloads with a read error were missing until the next start.
- **Cause:** `BlobStore::open` took every error for a missing trailer, and nothing read the pack's unreadable slots again. A scan's result did not tell a read error from damage, so a partial file was scanned
  only once, and a second file of a payload was deleted. A deleted pack was written again with zeros for what could not be read.
- **Fix:** Such files and slots are kept, and read again after 1 to 30 s. `FileScanned` has `has_io_error`. A second file is an alternate copy. The pack's rewrite fails at a read error, and is repeated.
- **Test:** The script of this name; `a_partial_file_with_a_read_error_at_the_start_is_kept_and_read_again` and `a_deleted_pack_is_not_written_again_from_a_failed_read` in the store; two tests of a start in `crates/protocol/src/core/copy_tests.rs`.
- **Cost:** A pack that another program has deleted, and that also has a bad block, takes no new payload until a restart.
