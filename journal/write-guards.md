# Checking a write against its replicas' records

## Problem

A plan read only the records that its entry node had stored. A node that was paused, or whose fsync was slow, committed stale writes on replicas that
had the later record. And since all replicas can be stale together, a purge or a retraction destroyed writes that it had never seen.

## The guard

`Prepare` lists the plan's **topics** (the pool's name, its policy, a slot, a contribution, a pin's or channel's name) and the id prefixes of the records
that decide them. A prepared replica returns its other records on those topics, stored or not. The entry node waits until it has stored those, its own
unstored ones and those of its writes in phase two, plans again, and commits.

| Option | Verdict |
|---|---|
| Refresh before every write | It costs each write a round trip, times out behind a slow disk, and misses what arrives during a long upload |
| A replica compares heads and revisions, and declines | Each kind of state needs its own order, and a replica cannot tell a stale entry node from a concurrent one |
| Plan on the unstored records too | The state would have to be copied, or rolled back when an fsync fails |
| Check in phase two | Other replicas have stored the record by then, so the outcome is unknown instead of refused |
| **Return the records, and plan again** | One rule for all writes, and no further round trip. A lagging replica returns records that the entry node has |

Answers to polls that are over 4 s old start no phase two, since they may have waited in the socket of a paused node.

Limits: a record that arrives after the third answer, or only at a replica that joins in phase two, is concurrent, and the rules below apply. The guard has no topic for
`--max-live`. It shares 4 MiB with the list of blobs, so a version of over 50,000 contributions may have only a part of its retractions checked.

## Removals that are safe in any order

`PurgeObserved` is a deletion whose observed writes have no retention period. So a restore of its revision undoes it, and an unobserved write stays with the
base. A `sequence` tells a second purge from a retry, which must not observe more. Raising the pool's revision instead would let a second purge beat a restore
that it had not seen.

A retraction lists the adds that it has observed. An unobserved add could stay live, as in a plain observed-remove set, but it has the same contribution id, and a
retracted id must never return. It keeps its payload instead, and its team resubmits that. Since the live set does not change, the list follows the existing
`Retract` in the same record and needs no new kind. `activate` needs `--resubmit` for this, or a delayed activation would bring retracted bytes back.

## Cost

- A write waits for the fsync of a concurrent record on its topics, and is refused if its node cannot store that within 10 s.
- A retraction has 9 more bytes, and 8 for each further add. A purge has 8 bytes for each record of the pool's content.
- A retry that left a second add on an isolated node also becomes a conflict, which takes one payload's space on every node until it is retracted again.
- A node that applied a purge before the concurrent restore has lost the pool's history of versions.
