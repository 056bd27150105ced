# A follower missed a retraction during an update or a restart

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After a failover, the output had the retracted delta again.
- **Cause:** The follower asked for retractions only before a download, and not for the output that it found at its start.
- **Fix:** It compares the downloaded version with the output's set, which it also reads at its start. See [the
  design](../follower-removals.md).
- **Test:** `does_not_go_back_past_a_retraction_or_a_replacement` in the system tests.
- **Cost:** As in the design.
