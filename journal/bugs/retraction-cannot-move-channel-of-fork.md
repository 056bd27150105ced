# A team's retraction cannot move its channel in a fork (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `retract --update-channels` gets `forbidden`, and the channel keeps the contribution. It is a regression of 029b954a.
- **Cause:** `check_overlap` exempts only live payloads from an ancestor's restrictions.
- **Options:** Also exempt those that the channel already has. No fix has been tried.
- **Test:** `retraction_cannot_move_channel_of_fork`, an expected failure.
