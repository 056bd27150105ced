# State dict with moved parent restores retraction

- **Found by** a review of [the fix for adapters](bug-adapter-with-moved-parent-restores-retraction.md).
- **Symptom.** Weights without a config brought a retracted update back, although they were pushed with `--parent`.
- **Cause.** They have no mark, so the directory's current version is subtracted.
- **Open.** The rule for adapters was not extended, since it would refuse the second round of every correct loop that pulls and pushes a state dict.
- **Test.** The script `state_dict_with_moved_parent_restores_retraction`, an expected failure.
