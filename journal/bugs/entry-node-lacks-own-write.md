# A node denied a write that it had acknowledged

- **Found by:** An independent model-run test of earlier leads.
- **Symptom:** With slow fsyncs, and in 3 of 200 rounds without, the entry node omitted an acknowledged push from its listing, and showed a retracted contribution as live.
- **Cause:** Three other nodes can acknowledge a write. Only some kinds of write then waited for the entry node's copy.
- **Fix:** An acknowledgement lists the records that the entry node has not stored, and `Node::wait_for_result`, through which every write passes, waits for them.
- **Test:** `testing/cases/bugs/entry_node_lacks_own_write.py`.
- **Cost:** A response waits for the entry node's fsync. If that takes over 10 s, the answer is `outcome_unknown`, and the client repeats the write at another node.
- **What failed:** The first fix also withheld the acknowledgement if the entry node's disk had refused the records, which scenario `fsync-errors-one-node` rejected. Such a node is not ready, and
  now acknowledges unless the response is read from its state.
