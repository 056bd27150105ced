# A node that lacked an earlier push reported a rollback as served

- **Found by:** an independent model-run test of the limits that the journal and documents admit.
- **How it showed:** After a partition, the wait was complete while the node served a part of the target.
- **Cause:** The node checked only the writes that it had stored.
- **Fix:** The node must have the asking node's records up to the rollback, or synchronize with its peers. See [the
  design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_rollback_is_not_served_by_a_node_that_lacks_an_earlier_push` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** A node without peers no longer confirms a rollback. Such a wait reads all record headers about once a round on each node, and fails for a
  node that cannot store the pool's records.
