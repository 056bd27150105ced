# A follower kept a retracted checkpoint

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** While a slot's winner was in transfer, the follower refused every version of its own node, with all their retractions.
- **Cause:** It took the slot's predecessor for a sign that the node lags.
- **Fix:** A version that removes a retracted contribution may have a predecessor. See [the design](../follower-removals.md).
- **Test:** `returns_to_a_predecessor_only_after_a_later_write` in the system tests.
- **Cost:** The output has the predecessor until the winner arrives, as the node does.
