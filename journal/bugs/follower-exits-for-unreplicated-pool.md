# A follower exited at a node that lacked its pool

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** It ended with `pool_not_found` after a failover in a partition.
- **Cause:** A node gives that code for a deleted pool and for one that it has never seen.
- **Fix:** The follower exits only if the name's deletion count has grown since its start. Otherwise it tries the next node.
- **Test:** `skips_a_node_that_lacks_the_pool_and_exits_after_its_deletion` in the system tests.
- **Cost:** One more request at the start.
