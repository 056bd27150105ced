# Models in memory

## Problem

A shared merge of a 4 GB model took 5 to 18 s and 39 CPU seconds for each write and node, against a roofline of about 3 s, which the
patches' bytes set, and 6 CPU seconds. On two cores, 1 GB took 4.4 s against 1 s. Every version above 256 MiB went to a new file:

- Its pages had to be allocated, and on these virtual machines the first touch of a page also faults in the host.
- `write` holds the file's lock, so eight threads wrote one at a time.
- The kernel then wrote 4 GB to the disk, 12 TB a day at the lab's rate, for a file that the next start deletes.

An earlier experiment raised the dirty limits and found no gain, so the file had been ruled out. That removed only the third cost.

## Options

| Option | Outcome |
|---|---|
| Raise the dirty limits | Needs a sysctl, and gained nothing |
| Reuse two files on the disk | Saves the allocation, but keeps the lock, and every version older than 30 s is still written back. Not built |
| Map a file on the disk | A full disk or an I/O error becomes `SIGBUS`, and each writeback makes every page fault again. Not built |
| Two files in memory, with mappings that stay (chosen) | No allocation, lock or writeback. The memory cannot be reclaimed, so it has a budget, and the disk remains the fallback |

Readers still use `pread` and verify every chunk, so nothing changes for them. Models under 64 MiB stay on the disk, where their reuse
already avoided these costs.

## Gain

Sixteen eight-core machines played the same seven writes to the 4 GB model, once with each build.
The links probed at 92 MB/s for the old build and at 133 MB/s for the new one. Times are p50 / maximum.

| | `4cc0624` | In memory |
|---|---|---|
| Adapter, time to fleet | 13.6 / 16.9 s | 4.4 / 5.7 s |
| Checkpoint | 39.9 s | 20.9 s |
| Retraction | 5.4 s | 1.8 s |
| Merge on the last node | 5.4 to 18.0 s | 1.7 to 3.7 s |
| CPU seconds for each write and node | 39 | 12 |
| Disk writes for each write and node | 4.0 GB | 0.18 GB |

What remains of the merge is the link: 260 MB of patches at 90 to 130 MB/s.

## Cost

A promotion can no longer link the served file, and copies it. The two files take a quarter of the memory that the page cache had.
A pool that is idle keeps its served model in memory, so a later pool may find no room and use the disk.

## The copy of a promotion

With the copy, a promotion of 1 GB on sixteen eight-core machines took 5.2 s instead of 1.2 s, while a synced write took 0.5 s.
The entry node and then the replicas each filled 1 GB of new page cache, and hashed every chunk twice.

The copy now writes with `O_DIRECT` from four reused buffers of 4 MiB, and takes the hashes that its reads have verified. It falls back
to ordinary writes where the file system refuses that. The fsync before the acknowledgement is unchanged.

| One loaded machine, 1 GB, every run | Page cache | `O_DIRECT` |
|---|---|---|
| `dd` with an fsync | 3.2, 1.5 and 3.0 s | 1.4, 2.0 and 1.3 s |
| A promotion on three nodes that share the disk | 1.7 and 1.5 s | 2.2 and 2.7 s |
| CPU seconds of the three nodes during it | 4.2 and 4.3 | 2.0 and 4.2 |

That machine did not reproduce the slow promotion, and there the change costs time. The entry node now waits for its disk before the
replicas start, so a promotion takes two synced writes. It gains where new pages are slower than the disk, and loses on a slow or shared
disk. Overlapping the copies needs a message before the write, and was not built.

On sixteen other eight-core machines, one promotion then took 2.2 s instead of 5.2 s, and a rejoin after a kill 7.7 s instead of 33 s.

## A restart builds its sums later

In the same run, a killed node took 33 s to rejoin. It merged locally: 29 s for 12 GB of sums in new memory, where the default rate
predicts under 5 s. With an empty disk, the same node got that version from its cell in 3 s, without a fallback, so the limit on the wait
for peers stayed as it is. The likely difference is a snapshot of the sums that exceeded `--merge-memory`, since any snapshot counted as having sums.

A snapshot no longer counts. In a cell of more than 4, a first version that needs sums is shared whatever the estimate says, and that
merge deletes the snapshot. A set that needs no sums fills no new memory, so the estimate still decides for it.

## Later

[Blocks that versions share](model-blocks.md) replaced the two files.
