# `moved_channels` named a version that had lost

- **Found by:** [an earlier fix's limit](retraction-wait-succeeds-for-lost-channel-move.md).
- **Symptom:** A concurrent promotion without the retracted contribution won. `retract --update-channels --wait fleet` succeeded, and listed its own version, which the channel did not have.
- **Cause:** The command built its result before the wait.
- **Fix:** After the wait it reads each moved channel again, and reports that version. Failing the wait would be wrong, since no channel has the contribution.
- **Cost:** One read for each moved channel.
- **Test:** `test_a_channel_update_names_the_version_that_has_won`.
