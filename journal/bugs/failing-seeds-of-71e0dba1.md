# Failing seeds of 71e0dba1

Both are in `testing/sim/tests/seeds.rs`, and failed after changes of the protocol had altered their schedules.

| Seed | Check | Cause | State |
|---|---|---|---|
| 185008411, sharing, without ephemeral nodes | `RetractedLinkWithheld` | The oracle. A push into another pool made the link's dependent live again, and the node sent the link 0.6 ms after it had stored that record. The oracle still used its last periodic sample | It now checks the dependents at each sent chunk |
| 942000613, `--sharing` | `NoStarvation` | Not diagnosed. Amid several partitions, node 9 published no change for 5.5 s, and its merge ended with an error | Later changes altered its schedule, and it passes |
