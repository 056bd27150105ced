# Second run of one pull cancels contribution

- **Found by** the experiment for [the history of a pulled directory](state-dict-with-moved-parent-restores-retraction.md).
- **Symptom.** Under `average`, two runs start from one pull. After the first one's push and another pull, the second one's state dict passes with that
  directory as `--parent`, and cancels the contributions that were added.
- **Cause.** If another team has trained on the same data, the weights do not tell the two versions apart. The first push then counts as the end of the earlier version's use.
- **Fix.** The next round of a correct loop of pull, train and push leaves the same records, so both need [a declared parent](../lineage.md#declared-parents).
- **Test.** `test_a_state_dict_needs_a_declared_parent` in `python/tests/test_parents.py`.
