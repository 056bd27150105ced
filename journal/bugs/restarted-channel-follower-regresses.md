# A restarted follower of a channel went back to an earlier move

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** At a node that lagged, the output regained a retracted delta.
- **Cause:** The channel's sequence was only in memory.
- **Fix:** That of [the forgotten removals](follower-forgets-removals.md).
- **Test:** `does_not_go_back_after_a_restart` in the system tests.
- **Cost:** As for that fix.
