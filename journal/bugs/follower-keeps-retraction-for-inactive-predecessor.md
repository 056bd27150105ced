# A follower kept a retracted delta while its node served a deactivated predecessor

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The follower reported a lagging node until the winner's payload arrived.
- **Cause:** The exception for a retraction covered only the state `replaced`.
- **Fix:** It covers `inactive` too. See [follower removals](../follower-removals.md).
- **Test:** `applies_a_retraction_although_a_deactivated_predecessor_returns` in the system tests.
- **Cost:** A version that removes a retracted contribution may bring back a deactivated one, until its node publishes again.
