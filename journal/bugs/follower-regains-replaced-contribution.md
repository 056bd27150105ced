# A follower returned to a replaced checkpoint

- **Found by:** an independent model-run test of the fixes for writes and followers.
- **Symptom:** After its node failed, the output had the slot's previous contribution again.
- **Cause:** The check passed for a node that had the replacement's record, but was still fetching its payload.
- **Fix:** A replaced contribution returns only by a later write. See [the design](../follower-removals.md).
- **Test:** `testing/cases/bugs/follower_regains_replaced_contribution.py`, which `scripts/test` runs.
- **Cost:** As in the design.
