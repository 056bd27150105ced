# A follower forgot a retraction when its node failed

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** A retracted delta returned to the output within a second.
- **Cause:** After the download, another node answered the request for the contribution's state, and listed it as live.
- **Fix:** One node supplies the version and the states, before the download. See [the design](../follower-removals.md).
- **Test:** `keeps_a_removal_whose_node_fails_after_the_download` in the system tests.
- **Cost:** As in the design.
