# Second run of one pull cancels contribution (open)

- **Found by** the experiment for [the history of a pulled directory](bug-state-dict-with-moved-parent-restores-retraction.md).
- **Symptom.** Under `average`, two runs start from one pull. After the first one's push and another pull, the second one's state dict passes with that
  directory as `--parent`, and cancels the contributions that were added.
- **Cause.** If another team has trained on the same data, the weights do not tell the two versions apart. The first push then counts as the end of the earlier version's use.
- **Rejected.** The next round of a correct loop of pull, train and push leaves the same records, so a refusal would stop such loops too.
- **Test.** `second_run_of_one_pull_cancels_contribution`, which is expected to fail.
