# A team's retraction could not move its channel in a fork

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `retract --update-channels` got `forbidden`, and the channel kept the contribution. It was a regression of 029b954a.
- **Cause:** `check_overlap` exempted only live payloads from an ancestor's restrictions.
- **Fix:** A promotion carries the channel's current set, and only its other entries are checked. A node that lacks that manifest waits for it only after a refusal, so a channel with a lost manifest still moves on.
- **Test:** `a_channel_keeps_what_an_admin_has_removed_in_an_ancestor`; the script `retraction_cannot_move_channel_of_fork`.
