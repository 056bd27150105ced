# Failing seeds of 71e0dba1

Both are in `testing/sim/tests/seeds.rs`, and failed after changes of the protocol had altered their schedules.

| Seed | Check | Cause | State |
|---|---|---|---|
| 185008411, sharing, without ephemeral nodes | `RetractedLinkWithheld` | The oracle. A push into another pool made the link's dependent live again, and the node sent the link 0.6 ms after it had stored that record. The oracle still used its last periodic sample | It now checks the dependents at each sent chunk |
| 942000613, `--sharing` | `NoStarvation` | The oracle. Two peers had outvoted a stripe of the miscomputing node, and a partition then cut it off from their patches. Its only other bytes were known to be wrong, so the job failed after 3.4 s and was repeated | The time of such a job does not count if every node with the correct bytes of a stripe was unreachable |

The product could only publish a model that it knows to be wrong, and promise 25 exempts such a node. The seed is `a_miscomputing_node_publishes_amid_partitions`.
`only_a_stripe_without_a_reachable_supplier_excuses_the_failed_repair_of_a_miscomputing_node` shows that the oracle still reports a job whose suppliers were reachable.
