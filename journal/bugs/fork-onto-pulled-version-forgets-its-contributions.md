# Fork onto a pulled version forgets its contributions

- **Found by** an independent model-run test of the workflows.
- **Symptom.** A round that was carried onto a pulled version with `--base` accepted a folded delta again, and ignored a retraction in that base.
- **Cause.** An upload counted as empty, unless its bytes were a fold's.
- **Fix.** The fork gets [a second origin](../base-contents.md), a fold of the version that the upload equals.
- **Cost.** One hash of the base.
- **Test.** `test_a_round_that_is_repaired_by_an_upload_has_the_contributions_of_that_version` in `python/tests/test_rounds.py`.
