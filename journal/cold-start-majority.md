# Cold starts: a majority, and the highest record count

## Problem

[The wait of 6 s](cold-start.md) ended a catch-up by itself. Restored nodes in a partition served their backups although their disks listed
a larger fleet. Without a partition, nodes far from the latest records finished before those arrived.

## Options

| Option | Result |
|---|---|
| A longer wait | Rejected: a partition or a transfer can outlast any |
| Word from every remembered node | Rejected: a fleet of 600 always has a dead machine |
| Count a member as heard if its incarnation has risen | Rejected: a peer's later backup has higher incarnations of nodes that don't run |
| Leave out the members that are marked down | Rejected: a partition marks the other side down, and a restart would then have a majority |
| Flood the running node ids and the highest record count (chosen) | Needs no clock and no disk format |

Members do not expire before the catch-up, or 7 days would make a majority. A report of a record count expires after 20 s, so a node that
dies with its records does not block the others for good.

## Cost

While no node has caught up, a heartbeat has up to 10 bytes for each running node, and a change is sent up to 2.5 times a second. The 6 s
begin once a node has heard from the majority and has the records. A fleet that has lost half of the nodes of its last 7 days needs `--whole-fleet-start` on one node.
