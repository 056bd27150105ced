# A model of half a node's memory

## Problem

[Two files in memory](models-in-memory.md) had a quarter of the memory, so a model stayed off the disk only with 8 times its size: 120 GiB for an 8B model.
Below that, every version was a new file. By calculation, that is 35 to 59 TB a day on each node.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| One copy, patched in place as the patches arrive, with an undo log | One decoding and no second buffer. But the served version is then the undo log's result during every merge, a cancellation must run it backwards, and the log is uncompressed: the bitmap and every changed element |
| One copy, with verified patches applied in place after the publication | Needs a lock that readers and the writer share for each chunk, and a second design for nodes with room |
| Versions encoded against the base | Every read and every patch decodes the base too, and such a patch is three times as large |
| Blocks of one chunk, each plain or a patch against another block (chosen) | A form is immutable and replaced as a whole, so there is no such lock, and a failed merge is a drop. With room it is today's single decoding |

An expansion decodes into a free buffer and then frees the old one, which the next chunk takes while it is still in the CPU's cache. So it is in place in effect.
It follows the publication, since a patch is readable. Only a next version waits for it.

One writer serves all sizes, and decides for each chunk: shared, plain, a patch, or the file. Models under 64 MiB still get no memory, so all their chunks go to the file.
They are overwritten in the page cache, which the kernel can reclaim, and many small pools would otherwise take the memory of a large one. So the reuse of files stays.

A version with room still writes each changed chunk once to another buffer, and copies its own stripes. Only the copies of unchanged chunks are saved.

## Readers of earlier versions

An expansion turns a block that an earlier version still has into a reverse patch. Those accumulate while a download stalls, or while the head of [the patches](patches.md) waits for its next pull.
Ending the oldest download would have weakened promise 15, so that version is copied to a file once, in the background. The version just replaced is exempt, since a follower releases it with its next pull.

## What failed

- The first writer took plain buffers as long as the remaining patches would fit. A download then kept the replaced plain blocks, and the next version had no room. Plain buffers now never take the room for patches.
- The first buffers were private mappings with huge pages. They count toward `RLIMIT_DATA`, which the memory files had not, and the nodes of `batch_sums_exceed_memory_limit` aborted.
  That also showed that a small node cannot afford a second copy beside its sums, so it no longer keeps one.

## Dividing the memory

Models come before sums, since a direct merge of a node's stripes is slower but writes nothing. A model of a third of the memory thus halves the sums of a small node.
`shared_merge_exceeds_memory` is such a case. It took 93 s, against 111 s before, on a loaded machine; an unoptimized build missed its wait of 30 s there.

`--merge-memory` used to scale the other limits too, and local clusters divide a machine with it. So alone it still implies a `--memory-limit` of three times its size.
The limit is a division into budgets, and nothing enforces their sum: records, the buffers of merge threads and the uploads of many teams are outside it.

## Measurements

One run of `train-large-local` for 5 minutes, with seed 1840277365 and 2,000 earlier records, on an idle 32-core AMD EPYC virtual machine: a model of 984 MiB, and `--memory-limit 2048`.
It has 10 writes instead of 100, and 7 of them overlap. No cgroup enforced the limit, so the nodes had more page cache than 2 GiB would leave, and read nothing from the disk. The earlier design was not run.

| | Result | Target |
|---|---|---|
| Peak resident memory, median and largest node | 1,624 and 1,690 MiB | 2,048 |
| Disk writes, in times the stored payloads | 1.01 | 1.5 |
| Model files, sampled every 3 s | None during the load. Up to 3 in the fleet for 9 s of the preload, which pushes all runs at once | |
| Time to fleet, p50 / maximum | 14.4 / 31.2 s: missed | 10.4 / 18.7 s |
| The three isolated writes | 3.5, 4.5 and 9.0 s | |
| CPU for a write on the median node | 3.2 s | |

The slowest node's 8 to 10 stripes took 2.1 to 3.1 s of its one core in every version. Sums had 50 MiB of the 1 GB that they need, so each version reads every delta, and in the burst
that core also decodes payloads. More memory for sums does not exist at this size. A larger cell, or stripes that skip the tensors which a write leaves unchanged, would shorten it. Neither was tried.
`train-local` was not timed with and without this change.

## 16 GB on 32 GiB

This is calculated, and was not run.

| Part | MiB |
|---|---|
| The model | 15,259 |
| Room for patches. The run received about 6% of the model for a version | 3,815 |
| Sums | 5,246 |
| Computed stripes. One version's take 1,907 in a cell of 16 | 2,731 |
| Downloads | 256 |
| The rest: 240 in the run, beside full budgets, and 12 for each of 7 more threads | 324 |
| Total, which leaves 5 GiB of page cache | 27,631 |

The sums of `ties` are 128 GB, each held twice. A node's part fits from a cell of 47 on; a cell of 16 has a third of them. Without any, 8 cores need 4 to 6 s for a version if the run's
rate scales, and its 0.9 GB of patches take 4 s at 240 MB/s. At 3,000 payloads of 2.5 GB a day, a node writes 7.6 TB, and none of the 48 TB that one model for each write would add.
