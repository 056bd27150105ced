# Full disks

## The problem

The reserve was one file of 4 MiB plus a model for each pool, and the first write that found the disk full released all
of it. Nothing made that space come back. In each case below a node went on serving retracted contributions with
`/readyz` at 200. The figures are from tmpfs disks on a shared 32-core machine under other load, one run each, with a
release build before and a development build after. They show whether something completes, and are no benchmark.

| Case | Before | After |
|---|---|---|
| 15,000 pushes with 1 KB labels and their retractions reach a full node; then 29 deltas are retracted | Still served after 155 s, and ready | Not ready after the small writes. Current and ready at the first check, 5 s after the retractions |
| A pool of 27 MiB is created with 44 MiB free; then a delta of another pool is retracted | Not served in 120 s | The pool gets `disk_full`; served in 0.03 s |
| A download of 270 MiB at 2 MB/s, and 7 retractions | The second took 140 s, until the download ended | 0.3 to 1.5 s each |
| 6 retrying clients and room for 4 deltas, 6 rounds | 2, 3, 3, 3, 2 and 3 pushes saved; 54 answers were `refused` | 4 in each round, and no `refused` |
| 3 of 5 disks are full | `refused` after 4.1 s | `disk_full` after 1.0 s |

## Decisions

The alternatives in this section were rejected on paper, not built.

**Shares by purpose.** A larger reserve only delays the fault, since records grow without bound. The last MiB is for
records that free space. A retraction counts only if the node has the payload: otherwise the 15,000 retractions of the
first case would use that MiB and free nothing. Keeping the MiB as zeros at the end of `records.log` would need no
release, but fails on a copy-on-write file system.

**A backlog, not an applied record.** Applying a record that is not stored would serve the retraction at once. But the
node would delete a replica's payload for a retraction that may be durable nowhere. So unstored records wait in memory,
and the pool is withdrawn. Anti-entropy had to change too: it stopped at the first batch that it could not store, and so
never reached the retraction. Such a session still does not count for the catch-up, so a node that restarts in this state
deletes retracted payloads before it has caught up.

**Overwriting the served model.** No reserve survives another process that fills the disk between a deletion and the
refill. A model with a retracted contribution is no longer needed, and its file has exactly the right size. Readers
verify each chunk, so they fail instead of getting mixed bytes. It comes before ending a download, so one slow download
is not ended by retractions.

**Ranking writes by hash.** Allocating at the start of an upload is not enough. With one free slot on each of three
nodes, each entry node gives it to its own client, and all three writes fail. Random timeouts would resolve that only by
chance. Wait-die on the payload hash needs no message, since every node computes the same order. Its cost is that a slow
client holds its whole declared size from the start; the per-team limits bound that.

## What failed first

`full-disk-records` restarts a full node that lacks thousands of small payloads, and found two more faults:

- Each missing payload made its own attempt, about 90 a second. Those that had not had a turn did not count as
  stalled, so the first version waited forever. One failed attempt now stands for all blobs that are as large.
- The records' share was refilled from the 16 KiB set aside for a small pool's first model, which then never fitted.

## Promises

Promise 12 is stronger: it has a time, and the rules for readiness. Promise 15 gets a limit that it did not have. If
downloads hold every model file and the disk has no other space, either one of them ends or the next version waits for a
client, without bound. Retractions and convergence outrank a download, which can start again.

## Two pools after a restart

`full-disk-models` failed in about 1 of 4 runs. After a restart with room for one model of each pool, the pool that merged first
got the remaining space reserved for its next model, and the other never got its first. A pool that the node has published before
may now take that reserve. The first pool still serves retractions, by overwriting its served model.
