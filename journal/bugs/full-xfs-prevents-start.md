# A node did not start on a full XFS disk

- **Found by:** an independent model-run test of storage.
- **Symptom:** Each start exited with "No space left on device", so the node could not take the retraction that frees space.
- **Cause:** The start deleted `models/` and created it again, which a full XFS file system refuses.
- **Fix:** The start empties the directory. A migration without changed files needs no new file either: it changes the digit in `format` in
  place.
- **Test:** `deletes_the_models_but_not_their_directory` and `a_step_without_files_creates_no_file` in `crates/store`.
- **Cost:** None.
