# Old records outside the lock

## Problem

Every lookup of `crdt` may derive its entry from [old records](old-records.md), and none can fail. So one slow read stopped the node, and a failed one ended it.

## Options

| Option | Why not |
|---|---|
| Make each lookup fallible | It changes hundreds of callers, and an event that has changed half of its state still cannot give up |
| Read from a snapshot of the indexes | The next record copies what the snapshot shares, and it does nothing for events |
| **Unwind from the archive, load, and repeat** | Chosen for reads, which hold only a shared reference. The cache gets an entry only once that is complete |
| **A dry run before an event** | Chosen for messages, stored records and plans. It is such a read |

The archive keeps up to 12 MiB of loaded records, since the later phases of a write read them again. A second miss among 64 adjacent records loads them all, so a scan needs few attempts.
The driver has its own flag for a panic under the lock, because unwinding poisons the mutex.

## Costs and limits

- A node with at most 65,536 records makes no dry run. Any other plans each write once more.
- Each attempt repeats the earlier ones. After 0.5 s of those, the rest is read under the lock.
- A slow read blocks its thread: the request, the control connection of the peer that has asked, or the log's thread. In the last case the node stores no record meanwhile, as with a slow fsync.
- A dry run must mirror its event. `an_event_reads_only_the_records_that_its_dry_runs_have_found` checks that with an archive that panics. It found that the first version omitted a publisher's reads of a slot's earlier writes.

## A purge (open)

Its plan names every record of every replaced contribution, and each node that applies it searches the pool for a write that it has not observed. Both read the whole history, which exceeds the cache and the 0.5 s.
Planning it in pages would leave the search. That needs an index of each pool's unobserved writes, or a record kind that names a range of the pool's records by its root. Neither was built.
