# An upload replaced an intact copy with a damaged chain

- **Found by:** An independent model-run diagnosis of failing seeds, from seed 961001211.
- **Symptom:** A push to another pool replaced a replica's self-contained file by a chain whose link had a flipped bit. The survivor lost the acknowledged payload.
- **Cause:** A node always preferred the uploaded form, and deleted the old file if the links had been verified at any time since its start.
- **Fix:** The held file stays, and the upload is an alternate copy that takes over only if the held file fails its read-back or its decoding. That also closes the seed's
  race, in which the bit flips after the upload.
- **Test:** `an_upload_never_replaces_an_intact_file`, `an_upload_replaces_a_file_that_fails_its_read_back_or_its_decoding` and
  `an_unreadable_file_outlasts_an_upload_whose_link_or_base_is_damaged` in `crates/protocol/src/core/copy_tests.rs`.
- **Cost:** An upload in another form than the held one costs a decoding of that file, and peers that lack the payload fetch the held form anew. If no peer can repair a
  damaged held file, the upload takes over after 5 s.
