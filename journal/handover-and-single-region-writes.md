# Handing over data at a shutdown, and counting what one region has

**Problem.** Three replicas that got SIGTERM exited within a second, with the only copies of a push (`terminated_replicas_do_not_hand_over_payload`).
Nothing reported the writes that a region's loss would take. Both need to know which peers hold an item durably.

| Option | Why not |
|---|---|
| `Want` and `Have` | `Complete` precedes the fsync by up to 15 s, and says nothing about records or a peer's own shutdown |
| `Prepare` for every blob | It has one status for all blobs, and reads each back from the disk |
| The peer lists what it lacks | The answer is small, but a blob that it has not scheduled yet would count as held |
| The entry node saves its writes with one region | It needs a new file and an fsync, and is lost with that node |

Only the chosen design was built: a request lists record ids and payload ids, and the report repeats the durable ones. A summary with one of the node's recent
roots confirms all records up to it, so records are seldom listed. After a report without progress a request has at most 8 of each, so a lasting gap costs constant traffic.

Nothing is saved. After a start everything is unconfirmed, and peers of the same region pass on what they have learned, so the count becomes exact again during a partition.
If the whole region restarts then, it counts everything. A confirmation is never withdrawn, so the count does not show that the confirming region has lost its disks since.

A stopping node owes what it had at the signal and its own later writes. Owing every later broadcast would never end under load. A peer that confirms and then stops owes the item itself.
Replaced payloads without a pin are not owed: peers may have evicted them, and every shutdown would wait for those.
