# State dict with moved parent restores retraction

- **Found by** a review of [the fix for adapters](bug-adapter-with-moved-parent-restores-retraction.md).
- **Symptom.** Weights without a config brought a retracted update back, although they were pushed with `--parent`.
- **Cause.** They have no mark, so the directory's current version was subtracted.
- **Fix.** `pull` keeps samples of the versions that it replaces. `push` regresses the delta on each one's difference from the current version, given the earlier
  changes and the last pushed delta. A slope near 0 excludes that version, and one above 0.5 refuses. Any other result refuses too, unless a push has followed
  that version. That exception omits the last push's parent if it has a retraction or is gone.
- **Experiment.** A two-layer Llama was trained with Adam under three strategies, in F32 and BF16. All 36 rounds with one pull were accepted, and 34 of 36 with two.
  Of 48 checkpoints of a replaced version, 46 were refused, including all 24 after a retraction. All four errors were under `average`, with another team training on the same batch.
  Without the other regressors, `average` refused every round with two pulls: the difference shrinks with the number of contributions, and the training resembles it.
- **Test.** `test_refuses_a_state_dict_of_a_replaced_version` and the three tests after it in `python/tests/test_parents.py`.
- **Cost.** Up to 4.5 MiB in two hidden files beside an output. An undecided push needs the digest, as does every checkpoint without a mark whose parent is a `local_dir`.
- **Open.** A directory that was deleted and pulled again has no record, and looks like a first pull; `state_dict_with_recreated_parent_restores_retraction` is
  expected to fail. [A second run from one pull](bug-second-run-of-one-pull-cancels-contribution.md) can pass too.
