# The heal of a long partition emptied slots

**Found by** an independent model-run test of the core.

**How it showed.** After a partition of more than 1,024 records, one side published versions that lacked 10 to 15% of the slots.

**Cause.** The retraction of a replaced checkpoint arrived before its replacement. The node took it for the retraction of the winner, which empties the slot.

**Fix.** The retraction names the replacement, and the node waits for that. [partial-writes.md](../partial-writes.md) has the design and the costs.

**Tests.** `a_retraction_that_overtakes_the_replacement_does_not_empty_the_slot`, the simulation's `AtomicRollback`, and the script `heal_empties_slots`.
