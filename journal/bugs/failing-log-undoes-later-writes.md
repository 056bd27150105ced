# A node with a failing log undid later writes

- **Found by:** an independent model-run test of the core.
- **Symptom:** A promotion or a policy at that node undid a channel's move, or lifted a block.
- **Cause:** The plan ignored the records that the node had received and could not store.
- **Fix:** Such a write is refused; see [write-guards.md](../write-guards.md).
- **Test:** `a_node_that_cannot_store_a_record_of_the_write_refuses_it` in `crates/protocol`, and the script
  `failing_log_undoes_later_writes`.
- **Cost:** The client must use another node.
