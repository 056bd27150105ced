# The oracle required answers that no node could give

- **Found by:** The simulation, with the seeds below.
- **Test:** None of their own. With the fixes, the first three seeds pass on the code that they failed on.
- **Cost:** None in the product.

| Seed | Check | Cause | Fix |
|---|---|---|---|
| 150009555 on `a0200b5` | `Availability` | A base that was damaged everywhere was uploaded again 90 ms before the check. The alarm for a payload that is encoded against it was still true. | A new upload of a base that the node lacks counts like one of the payload. |
| 151001569 with `--sharing` on `a0200b5` | `TwoRegions` | Every copy of the base was damaged, and every node of the other regions had found that. | Such a node is no possible replica. |
| 52, while [early refusals](write-is-refused-before-any-dial.md) were fixed | `Availability` | The entry node's directory listed 7 of 16 nodes, of which it reached one other, and it reached no seed. | A node that reaches no seed needs a quorum among the members that it knows. |
| 52000452 on `1060378` | `ThreeReplicas` | The restore had skipped the payloads. A `PurgePool` record just before its acknowledgement kept the oracle from matching them with their pushes. | None is needed, since no node writes that record kind any more. |
| 81002115 on `93e517f` | `SharedMergeEnds` | The miscomputing node's own hash was outvoted in each remaining stripe, so it had to wait for patches over lossy links. | [The node is right to wait](outvoted-node-waits-for-patches.md). |
