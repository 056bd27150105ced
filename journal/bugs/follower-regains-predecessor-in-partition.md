# A follower returned to a replaced checkpoint in a partition

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** Once its node reported the winner as unavailable, the output had the predecessor again.
- **Cause:** Any alarm of the pool admitted any replaced contribution.
- **Fix:** Alarms admit nothing. See [the design](../follower-removals.md).
- **Test:** `testing/cases/bugs/follower_regains_predecessor_in_partition.py`, which `scripts/test` runs.
- **Cost:** A follower keeps a winner that the fleet has lost until the slot is written, or a retraction changes the output.
