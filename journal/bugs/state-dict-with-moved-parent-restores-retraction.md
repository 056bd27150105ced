# State dict with moved parent restores retraction

- **Found by** a review of [the fix for adapters](adapter-with-moved-parent-restores-retraction.md).
- **Symptom.** Weights without a config brought a retracted update back, although they were pushed with `--parent`.
- **Cause.** They have no mark, so the directory's current version was subtracted.
- **First fix, since deleted.** `pull` keeps samples of the versions that it replaces. `push` regresses the delta on each one's difference from the current version, given the earlier
  changes and the last pushed delta. A slope near 0 excludes that version, and one above 0.5 refuses. Any other result refuses too, unless a push has followed
  that version. That exception omits the last push's parent if it has a retraction or is gone.
- **Experiment.** A two-layer Llama was trained with Adam under three strategies, in F32 and BF16. All 36 rounds with one pull were accepted, and 34 of 36 with two.
  Of 48 checkpoints of a replaced version, 46 were refused, including all 24 after a retraction. All four errors were under `average`, with another team training on the same batch.
  Without the other regressors, `average` refused every round with two pulls: the difference shrinks with the number of contributions, and the training resembles it.
- **What it missed.** A directory that was deleted and pulled again had no record, and [a second run from one pull](second-run-of-one-pull-cancels-contribution.md) could pass too.
- **Fix.** Such weights need [a declared parent](../lineage.md#declared-parents).
- **Test.** `test_a_state_dict_needs_a_declared_parent` in `python/tests/test_parents.py`.
