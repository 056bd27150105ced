# A rollback was published without a contribution whose add was late

**Found by** the simulation, with seed 86002756 on 61ef6cc.

**How it showed.** A node got a rollback's batch with another write's commit, while its anti-entropy got no answers. After 20 s it merged the rollback without
one contribution.

**Cause.** A missing add counted as an unavailable payload after 20 s of the node's clock. The wait for a named batch had the same flaw: a session without an
answer did not count as fetching.

**Fix.** Both timeouts are measured against the sync time: the latest time at which no responsive peer had a record that the node lacks. It needs 2 peers that
have caught up, as a search does.

**Tests.** `a_rollback_waits_for_a_late_add_until_the_node_has_the_records_of_its_peers`,
`the_wait_for_a_lost_batch_ends_once_the_node_has_the_records_of_its_peers` and
`the_sync_time_needs_the_records_of_two_peers_and_of_every_other_responsive_one`.

**Cost.** The wait for a lost record takes a heartbeat longer. It does not end on a node with fewer than 2 peers, or with a peer that sends heartbeats but no
records.
