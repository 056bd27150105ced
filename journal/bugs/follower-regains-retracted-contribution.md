# A follower wrote a retracted contribution back

- **Found by:** an independent model-run test of the limits that the journal and the documents admitted.
- **Symptom:** After a failover to the other side of a partition, the output had a delta again that had been replaced and retracted, or was
  the first of two retractions.
- **Cause:** The follower remembered one retracted id, and no replacement.
- **Fix:** It remembers every removal, and checks each version before it changes the output. See [the design](../follower-removals.md).
- **Test:** `does_not_go_back_past_a_retraction_or_a_replacement` in the system tests.
- **Cost:** As in the design.
