# The round trips of a write

## Problem

In `train-local`, a push spent 0.55 to 0.6 s before its first byte, and took 6.2 round trips between regions; a retraction took 3.1. A node's refresh costs
one round trip to its farthest peer, and each read that needed current records made its own.

| Step | Before | Now |
|---|---|---|
| The pool's generation, recipe and policy | A refresh, before the upload | The only refresh, beside the conversion and the upload |
| The list of files, if the pool has none | A refresh, before the upload | Read from the node that has synchronized |
| The slot's head | A refresh, beside a large upload and before a small one | The same |
| The check of a parent against the slot | A refresh, before the upload | None if the push names the node's current head |
| The second region, for a push | `Prepare`, then `Commit` | Unchanged: 2 |
| The second region, for a retraction | `Prepare`, then `Commit` | `Commit` follows `Prepare` without an answer: 1 |

So a push takes 3 round trips and a retraction 2, if the entry node's region has 3 nodes. `mergemesh_refreshes_total` counts the refreshes.

## Options for the refresh

| Option | Verdict |
|---|---|
| No refresh; rely on the write's guard | The guard turns a stale head into `conflict`, but successive writes through different nodes must succeed. A stale pool of the same name is a valid target |
| The node reuses a recent refresh | One that started before the command may lack a write that was acknowledged before it |
| The node refreshes during the upload, and chooses the head | The client would not know the head, so a retry at another node could undo a later write |
| Replay every read after the refresh, and compare the responses | A pool's summary has counts that change with every write |
| **Speculate on a small, typed state** | The client starts with the node's current state, and compares it with the synchronized one. It needs no change of the API |

The design fails safe: in the speculative run, every other JSON read and the end of the upload wait for the comparison, unless the code marks a read as local.
A different state or another node restarts the push, whose first upload can never complete. An error of the speculative run is reported only after the comparison.

A push with `--replaces`, `--resubmit`, a parent other than the base's digest, or a prefix of the recipe hash still waits for the one refresh before its first byte,
since it reads more. So does a payload of up to 4 MiB, which offers its hash first.

## Commit behind Prepare

Phase two starts once three replicas have answered, so a later answer decides nothing. Waiting for it only told the coordinator that the replica has the blobs,
and a retraction has none. A replica that declines `Prepare` also declines `Commit`, and is replaced as before. The same for a push would need the replica to
keep a `Commit` until it has the payload, which wire version 5 does not do. It would shorten only the acknowledgement, since no merge waits for the second region.

## Replicas in a burst

With 3 or more overlapping pushes, the commit took 2.5 to 4.6 s on nodes with one core. Each entry node chose random peers in its region and the nearest one in
another, so decodings queued on some nodes while others had none. Offers are flooded and name their replicas, so every node already knows the load: the offers without
a record that name a peer, or that the peer seeds. The least loaded peer now comes before the nearest. Reports of load in heartbeats would be a second older than offers.

Two pushes that start within one delay of each other can still choose the same node, and in a region of three there is no choice. The gain was not timed.
