# The oracle missed the cancellation of a resubmission

- **Found by:** the simulation, with seed 173001080 and `--sharing` on `83ade6d6`.
- **Symptom:** `RemovalNeedsRetraction` failed after a heal, for a push without a slot.
- **Cause:** An admin had deactivated revision 0 of its tensors on the other side, which cancels a team's concurrent push of revision 1 (promise 51). That push has no slot write, and the check required one.
- **Fix:** It accepts the removal if the node has stored a restriction of that payload, and its ledger no longer has the contribution live.
- **Test:** The seed passes with this correction on the code that it failed on.
