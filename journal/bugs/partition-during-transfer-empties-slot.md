# A partition during a transfer emptied a slot

**Found by** an independent model-run test of the limits that the journal and the documents admit.

**How it showed.** A push's record crossed regions, and a partition then stopped its payload. After 20 s the other region published a version with
neither the slot's old contribution, which it held, nor the new one.

**Cause.** `select_value` emptied a slot whose winner was unavailable, so that nodes with different histories would agree.

**Fix.** The slot has the winner's latest predecessor that a reachable node holds. [missing-payloads.md](../missing-payloads.md) has the design and the costs.

**Tests.** `an_unavailable_winner_leaves_the_same_predecessor_whatever_the_node_has_served`, `a_start_fetches_and_awaits_the_predecessor_of_an_unavailable_winner`,
the simulation's `NoSlotGap` and `Convergence`, and the script `partition_during_transfer_empties_slot`.
