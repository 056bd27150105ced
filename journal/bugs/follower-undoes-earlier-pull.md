# A follower undid the retraction that a plain pull had applied

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After `pull` and then `pull --follow` at a node that lagged, the output had a retracted delta again.
- **Cause:** Only a follower wrote the `.follow` file.
- **Fix:** A plain pull adds its removals to that file under the output's lock. It checks none, so it still gives any version.
- **Test:** `keeps_a_removal_that_a_plain_pull_has_applied` in the system tests.
- **Cost:** See [the design](../follower-removals.md#cost-and-limits).
