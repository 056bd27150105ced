# A pool paused without an alarm

**Found by** an independent model-run review of the fixes.

**How it showed.** A node with fewer than 2 peers, or with a holder that did not deliver, published nothing for a pool whose payload it lacked. It reported no
problem.

**Cause.** The alarm needs a complete search without a holder, which such a node cannot get.

**Fix.** After 30 s without progress of a payload or a record that blocks the merges, the node logs an error, lists the cause among the pool's problems, and
sets `pool_stopped`.

**Tests.** `a_lost_payload_pauses_merges_with_an_alarm_until_a_search_finds_no_holder` and
`the_wait_for_a_lost_batch_ends_once_the_node_has_the_records_of_its_peers`.

**Cost.** None. The pause itself stays, since the node cannot know that the payload is lost.
