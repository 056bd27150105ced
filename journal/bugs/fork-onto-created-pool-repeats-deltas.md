# Fork onto a created pool repeats deltas

- **Found by** a review of the folds, which left an expected-failure test.
- **Symptom.** `pool fork --base-pool` added deltas twice if that pool was created from a pulled version with them.
- **Cause.** Only a fold recorded what a base contains.
- **Fix.** The node [compares each new base with the versions](../base-contents.md), and writes a fold's records for each one that it equals.
- **Cost.** Such a pool has an ancestor, so an unmarked checkpoint needs `--parent`, and a retraction in that version blocks its promotions. A named or similar version costs one hash of the base.
- **Test.** `test_refuses_a_fork_onto_a_pool_that_was_created_from_its_version` and `test_a_pool_that_is_created_from_a_version_has_its_contributions` in `python/tests/test_rounds.py`.
