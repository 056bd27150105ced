# A restarted follower went back past a removal

- **Found by:** the developers, by reading.
- **Symptom:** After a restart at a node that lagged, the output regained a retracted contribution, or an earlier move of its channel.
- **Cause:** The removals and the channel's sequence were only in memory.
- **Fix:** The follower appends them to a file beside the output before it replaces that.
- **Test:** `does_not_go_back_after_a_restart` in the system tests.
- **Cost:** One fsync for an update, and about 70 bytes for each removal, for as long as the output exists.
