# Lockfile ignores pool files

- **Found by** an independent model-run test of the limits that the documents admit.
- **Symptom.** After a pool was created again with another config or tokenizer, its lockfile gave a directory with those files. A partition can have the same effect.
- **Cause.** A lockfile was only the manifest, and the set digest does not cover the files.
- **Fix.** The pull of a directory lists their hashes in its lockfile, and a locked pull compares them before it replaces anything.
- **Test.** `test_a_lockfile_notices_other_files_of_its_digest` in `python/tests/test_parents.py`.
- **Cost.** A lockfile of an earlier release, of the weights alone or of a pool without files locks no files.
