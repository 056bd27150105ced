# A restored node deleted its intact payload

- **Found by:** an independent model-run test of operations.
- **Symptom:** A backup that was copied twice had a payload's final name and its earlier `.partial`. The restored node deleted both.
- **Cause:** The partial file counted as a duplicate, and `delete_file` removes every name of a file id.
- **Fix:** `BlobStore::open` removes a partial file whose id also has a final name, and does not list it.
- **Test:** `keeps_only_the_complete_copy_of_a_file_that_has_both_names` in `crates/store`.
- **Cost:** None.
