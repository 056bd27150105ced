# Deactivating a replaced contribution emptied its slot

**Found by** an independent model-run review of the fixes.

**How it showed.** A node with a slow link published a version with neither the old nor the new contribution of a slot, after the team had deactivated the old
one to keep it.

**Cause.** `get_state_in_slot` treated such a contribution as retracted, also while the node served it. The oracle required that.

**Fix.** The served contribution stays while the winner may still arrive. It never enters a slot, and it leaves once the winner is unavailable, because all
nodes must then select the same value. Ignoring the deactivation altogether was rejected: with a lost winner, an inactive contribution would stay in the model
for good.

**Tests.** `a_contribution_that_was_deactivated_after_its_replacement_stays_until_its_successor_is_held`, the simulation's defect `DropKeptEarly`, and the
script `kept_predecessor_empties_slot`.

**Cost.** A slot whose winner is lost and whose only predecessor was deactivated is empty.
