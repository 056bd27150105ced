# A long history of one slot stalled a heal

**Found by** an independent model-run review of the fixes.

**How it showed.** After missing 6,000 pushes to one slot, a node used a core for minutes and left requests unanswered.

**Cause.** While the node held none of the slot's last 64 contributions, every record made it read, sort and evaluate the slot's whole history.

**Fix.** The slot reads its history once into an index, which the events update. An evaluation takes from it only the latest held value, the rollbacks above
that, what is being fetched, and the predecessors of an unavailable winner. Evaluating once for each group of stored records was rejected: the collector asks
the slots after each record, and single records would still cost the whole history.

**Tests.** `the_cost_of_a_record_does_not_grow_with_the_history_of_its_slot`, and the script `long_slot_history_stalls_heal`, whose heal now takes 3 s.

**Cost.** About 250 bytes for each contribution of such a slot, until the node has its winner.
