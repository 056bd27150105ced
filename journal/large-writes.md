# Acknowledging a large push

## Problem

A push of 200 MB should be acknowledged within 1.5 times the floor, which is the time to write and fsync three copies.
It took 4.1 times the floor, and 1.8 times after early writeback. Pushes above 1 GB also cost more for each byte.

## Early writeback

Replicas began their fsync after the last chunk. The first change made the entry node and all its peers, among which it
selected the replicas, call `sync_file_range` every 4 MiB.

| Acknowledgement of 200 MB on 4 nodes, median of 3 | Seconds | Floor |
|---|---|---|
| Without early writeback | 0.453 | 0.130 |
| With it | 0.358 | 0.119 |
| Also a seeding window of 8 chunks instead of 2, and a transfer window of 32; not kept | 0.352 | 0.119 |

The disk was not the limit: the push took 0.30 s on tmpfs. In a profile, the entry node handled the upload until the last
50 ms of the transfer. Its message threads used 1.1 cores, with as much time in page faults of hyper's buffers as in `recv`.
Its blocking threads used 0.8 cores: 0.08 s in `pwrite`, 0.04 s in BLAKE3, 0.035 s in `madvise` and 0.02 s in validation.
The two waited for each other after every batch of 512 KiB.

| Attempt on tmpfs, median of 3 on a busy machine; none kept | First series | Second series |
|---|---|---|
| Unchanged | 0.30 s | 0.42 s |
| glibc's trim threshold fixed at 8 MiB, then at 4 MiB, and its mmap threshold at 4 MiB | 0.34 s | 0.41 s |
| Also batches of 2 MiB | 0.63 s | 0.55 s |

The noise exceeded any gain from the thresholds.

## A queue between the receiver and the writer

The receiver now copies each piece into one of three reused buffers, and a blocking thread processes buffers until none
waits. The copy lets hyper reuse its own buffer, so the page faults and `madvise` calls are gone, and the CPU time falls
in spite of the copy. The queue and the copy were not measured apart.

Seconds from the first byte, with two 4-node clusters pushed to in turn on a machine with a load of about 30. Cells are
the median of 7, with the fastest in parentheses.

| Series | Build | Body sent | Acknowledged | CPU of the entry node | CPU of all nodes |
|---|---|---|---|---|---|
| 1 | Before | 0.235 (0.198) | 0.360 (0.341) | 0.62 | 2.08 |
| 1 | Queue | 0.139 (0.123) | 0.517 (0.294) | 0.49 | 1.87 |
| 2 | Before | 0.212 (0.182) | 0.304 (0.242) | 0.60 | 2.19 |
| 2 | Queue | 0.130 (0.126) | 0.357 (0.309) | 0.51 | 1.97 |

The wrong guess was that this would shorten the acknowledgement. Two peers held the payload after 0.165 s, and then
waited for the disk. So a third stage, with `pwrite` on its own thread, was not built.

## Only three early copies

With four nodes every node is a peer of the entry node, so the disk wrote four copies while the floor has three. A probe
shows that only the number of bytes matters. It is the median of 4, with writeback every 4 MiB:

| Files of 200 MB | Seconds | Disk requests |
|---|---|---|
| 3 | 0.25 | 152 |
| 4 | 0.30 | 206 |
| 4, with a table of chunk hashes | 0.31 | 205 |
| Also allocated in advance | 0.31 | 205 |
| Also written out of order | 0.30 | 740 |
| 4, allocated, with `O_DIRECT` writes of 256 KiB | 0.49 | 3,065 |

Now the entry node selects the replicas when the upload starts, and names them in the offer. Only they start writeback
early, and the coordinator prefers them unless one has missed a heartbeat. With one disk for each node, this gains nothing.

| Three clusters in turn, at a load of 55 | Acknowledged |
|---|---|
| Queue | 0.361 (0.226) |
| Also named replicas | 0.280 (0.171) |
| Also a seeding window of 4 chunks, and writeback every 2 MiB; not kept | 0.407 (0.190) |

`mergemesh-bench write` showed no gain on the same busy disk: 0.283 s with both changes and 0.257 s without, in one run
each. Its floor was then 0.6 to 0.9 s, against the 0.25 s above, probably because its probe was the first to touch its pages.
It now takes the fastest of three probes. A later run, at a load of 65, gave 0.344 s over a floor of 0.314 s with both
changes and the unbuffered transport, and 0.434 s over 0.296 s without.

## Pushes above 1 GB

`large` took 2.4, 12 and 25 s for 1, 2 and 4 GB. The guesses were work that grows with the chunk count, and the kernel's
limit on dirty pages. Two probes without the product wrote three files at once:

| Seconds for each 3 x 500 MB | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | 8th |
|---|---|---|---|---|---|---|---|---|
| tmpfs: new pages, no disk | 0.39 | 0.36 | 1.34 | 1.84 | 2.45 | 2.12 | 2.08 | 1.73 |
| `O_DIRECT`: the disk, no new pages | 1.34 | 1.40 | 1.28 | 1.27 | 1.28 | 1.26 | 1.15 | 1.32 |

A new page costs five times as much after the first 3 GB, which is three copies of 1 GB. This virtual machine returns
free memory to its host (free page reporting), so the likely cause is a fault in the host for each such page.

`large` now prints the nodes' CPU time. One run on tmpfs, with 2 merge threads, at a load of 40. The build had no LTO,
which slows the merge several times:

| Delta | Until acknowledged | Until published | User CPU s/GB | Kernel CPU s/GB |
|---|---|---|---|---|
| 250 MB | 1.3, 0.8 | 2.4, 1.9 | 20.7 | 14.1 |
| 1 GB | 5.2, 4.4 | 8.4, 8.6 | 17.9 | 10.7 |
| 2 GB | 8.2, 9.6 | 14.2, 18.6 | 19.6 | 11.6 |
| 4 GB | 11.0, 9.2 | 24.2, 26.2 | 14.0 | 13.7 |

The product's work is linear, so nothing was changed. Dropping written pages from the cache would recycle them, but each
node merges the payload next and would read it back from the disk.

That run mapped up to 951 MB, because the node's own limit on glibc's arenas overrode `MALLOC_ARENA_MAX`. The variable now
takes precedence, and a run with 8 merge threads mapped at most 319 MB for 1 and 2 GB.
