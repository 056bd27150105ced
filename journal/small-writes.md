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
