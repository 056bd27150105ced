# A checkpoint of a pulled base is refused

- **Found by** the script `marked_parent_of_second_pool_is_refused`, and an independent model-run test of lineage.
- **Symptom.** A pool that was created from a pulled directory refused the checkpoints and adapters of that directory, also with it as `--parent`. f1158e8f caused this.
- **Cause.** Such a pool now has a fold's records. After a fold, the client ignored the mark of the base's config, since every round has that config.
- **Fix.** That mark identifies the round if it is the folded digest. It still excludes no version of that round, since a Hub download has it too.
- **Cost.** None.
- **Test.** `test_a_pool_created_from_a_pull_accepts_inputs_with_that_mark` in `python/tests/test_parents.py`.
