# Alerting on a fleet that disagrees

## Problem

`FleetDisagrees` required two minutes without a new record, and the lab writes every 30 s on average. It could not fire.

## Options

| Signal | Result |
|---|---|
| Served digests differ for some minutes | Nodes are scraped at different times, so a healthy busy fleet can differ at every evaluation |
| A node's record count is below another's of two minutes ago | Misses a partition whose sides write at similar rates |
| Digests differ, and some node's has not changed for 3 minutes | Kept. It finds a node that is cut off or stuck, but not two busy sides |
| A root of the records older than a cutoff | Kept, as `mergemesh_settled_root`. Two busy sides differ in it |

A cutoff that slides would differ between scrapes like the digest. It advances every 3 minutes instead, so healthy nodes agree
for most of each step, which resets the rule's 4 minutes. A partition with two busy sides is reported 6 to 9 minutes after its
first write. A label with the cutoff would allow an exact comparison, but adds a series on every node at every step.
