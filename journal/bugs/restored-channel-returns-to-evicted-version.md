# A channel of a restored pool went back to a version that its node had evicted

- **Found by:** The simulation, seed 156000158, and 157000302 with `--sharing`, on `eec81dd`.
- **Symptom:** `ChannelResolves` failed: readers got the current version, and then an earlier one.
- **Cause:** A restore permitted the version that the node had served before the deletion. That stayed so while the node lacked its files, and readers got the current version instead.
- **Fix:** Whenever a channel has no served version, only its current one may follow.
- **Test:** `serves_no_version_that_returns_after_a_restore_and_a_move`.
- **Cost:** None.
