# A rolling upgrade emptied a slot

**Found by** an independent model-run test of other tests' leads.

**How it showed.** A node was upgraded while it received a payload. It brought the record to the upgraded nodes, whose holders all had the older wire
version. After 20 s every upgraded node served the slot empty.

**Cause.** The two wire versions are the sides of a partition, so this is [the same bug](partition-during-transfer-empties-slot.md).

**Fix.** The same; see [missing-payloads.md](../missing-payloads.md) for the costs. The restarted node is still unready for 20 s, until it gives up on the winner.

**Tests.** `a_slot_is_empty_if_its_new_contribution_is_retracted_but_not_if_that_is_unavailable`, and the script `upgrade_empties_slot`.
