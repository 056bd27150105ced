# The record log and small payloads

## Problem

Four nodes acknowledged 1,583 small writes a second from 64 clients, at 11.2 ms of CPU for each write; the target is
5,000. Each payload of 150 bytes was a file: created, allocated, written, fsynced, renamed and its directory fsynced on
three nodes, with a thread switch for each step. Rates are from `mergemesh-bench write` on an idle 32-core machine, one
run each.

## Where to store them

Median of 200 alternating commits of 16 items on one thread, into a store that holds 50,000 records, on a busy machine.
redb is 5.0.1 with a 4 MiB cache and the item's hash as its key.

| Store | Commit | CPU | Bytes written |
|---|---|---|---|
| Records in the append-only log | 3.1 ms | 379 µs | 1.6 KB |
| Records in redb | 4.8 ms | 793 µs | 148 KB |
| Payloads in 4 KiB slots | 3.2 ms | 448 µs | 66 KB |
| Payloads in redb | 5.0 ms | 808 µs | 152 KB |

Hashes are random keys, so redb copies a path of its tree for each item. A node keeps all records in memory and needs no
index on disk. A flipped bit in the log or in a slot loses one item, and a copy-on-write tree would keep retracted bytes
in its free pages. So records stay in the log, and small payloads go into slots.

A payload log was not built: erasing a retracted payload would rewrite a block that holds acknowledged neighbors, or need
compaction. Carrying payloads in `Prepare` was not built either: slots sit behind the existing disk effects, so the state
machine and its simulation stay unchanged.

## Steps

| Change | Writes/s | CPU per write |
|---|---|---|
| Start | 1,583 | 11.2 ms |
| Slots with group commit, no thread switch for steps in memory; measured with the [bulk threads](bulk-transport.md) | 2,528 | 7.6 ms |
| mimalloc through `LD_PRELOAD`; not kept | 2,465 | 8.4 ms |
| The incremental merge, and 8 instead of 32 merge threads | 3,203 | 2.5 ms |
| Deferred retractions are checked after a merge, not after every event | 4,000 | 2.2 ms |
| 2 instead of 8 threads for messages and for merges | 4,859 | 1.6 ms |

Wrong guesses: that fsyncs would remain the limit (they allow over 200,000 writes/s on this disk), and that token
verification or the scans over leases would matter (neither was among the top 30 functions of a profile). The profile is
flat, and its top entries are wakeups and context switches, so a node now has a quarter as many threads for messages as
for downloads.

## Contention for the state machine

At 4,637 writes/s, the state machine's lock was held for 21% of the nodes' CPU time, and `futex` took another 13%. One
message thread gave the same rate as two, and four gave less. Each write caused 22 context switches and 39 `futex` calls,
counting the clients.

Writes/s of 10,000 writes, with the builds in turn. The machine had a load of 15 to 50, so the nodes ran with real-time
priority, and only figures within a column are comparable. Each row includes the kept rows above it.

| Change | tmpfs 1 | tmpfs 2 | Disk 1 | Disk 2 | Disk 3 |
|---|---|---|---|---|---|
| Start, with the unbuffered [transport](bulk-transport.md) | 3,848 | 3,829 | 3,923 | 3,029 | 4,232 |
| The messages of one read share a lock and a scheduling pass | 5,180 | 4,985 | 4,187 | 3,439 | 5,107 |
| A thread tries the lock 100 times before it sleeps; 200 times on tmpfs | 5,790 | 1,119 | 4,036 | 3,507 | 6,350 |
| A commit of several items delays the next until 1 ms after its start | 5,923 | 4,953 | 4,174 | 4,192 | 7,687 |
| A connection yields before it sends; not kept | 6,080 | 4,664 | | | |
| The same with 4 message threads; not kept | 5,857 | 4,674 | | | |

The 1,119 was disturbed: its CPU time for each write also tripled, as in all of a third series on tmpfs, which gave 1,289
to 1,833 for every build. Only the batch's gain clearly exceeds the noise. Spinning alone, before the batch, raised 3,225
and 3,435 to 4,902 and 5,291. The delay alone cut the fsyncs for each write from 2.6 to 1.8.

On disk at a load of 65, all of these changes and the transport's gave 4,152, 4,329 and 5,490 writes/s, against 3,456,
3,151 and 3,565 in turn without them.

The remaining profile is flat: `futex` 16%, merges 17%, bulk threads 13%, HTTP 12% and `malloc` 8%. An index of leases by
blob was not built, since their scans take 2%. Carrying a small payload in `Prepare` would save the bulk threads' share
and one round trip, and was not built either.
