# Merges of gigabyte models

## Problem

`ties` needed 24 to 32 bytes of sums an element, 12 to 16 GB for a 1 GB BF16 model, under a fixed limit of 512 MiB. Weights
of 5,000 made a merge 13 times slower. The first pool to fill the limit kept it. A delta of one tensor cost a whole model
and a whole snapshot.

Every figure is from a shared 32-core AMD EPYC at a load average of 40 to 110, without performance counters. Wall times
varied threefold and CPU times twofold, so the tables give CPU time, bytes, or ratios of interleaved merges.

## Sums that follow each tile's range

An addend was limited to 1/65,536 of an i64, so that any set would fit. That sent every `|weight * value|` above 16 to the
scalar i128 path. A tile now keeps a bound on its actual sums and measures them when the bound reaches the limit. Terms past
2^50 are rounded in two vector steps. `ties` counts weights in multiples of their greatest common divisor, in the low bits
of its two planes where they fit.

One update of 10 MB with 40 live, as a multiple of the time at weight 1. "After" is the median of interleaved merges in one
process. "Before" divides the fastest of three runs of `mergemesh-bench update` at each weight.

| Strategy | Before, 5,000 | After, 5,000 | After, 5,000 to 48,211 | After, about 10^6 |
|---|---|---|---|---|
| `average` | 3.0 | 0.98 | 0.98 | 1.00 |
| `task_arithmetic` | 2.7 | 1.02 | 1.03 | 1.05 |
| `ties` | 8.1 | 1.17 | 1.24 | 1.32 |
| `dare_linear` | 10 | 1.01 | 0.97 | 0.94 |
| `dare_ties` | 12 | 0.99 | 0.99 | 0.98 |
| `dare_ties`, `redraw` | not measured | 1.02 | 1.01 | 1.04 |

A lone retraction from 14 BF16 deltas of 500 MB (`dare_ties`, weight 5,000, one core, 512 MiB) was reported at 70 s, and took 9.7 s after this change.

On an idle machine with AVX2, three later runs of `mergemesh-bench update --live-counts 40 --weights W` gave medians of at most 1.35 times those of
weight 1 for 5,000, which was a retraction with `ties`, and at most 1.07 times for four weights from 5,000 to 48,211.

| Option, not built | Why not |
|---|---|
| A second vectorized plane for the high bits | It doubles the traffic at any large weight, where a measured range costs nothing |
| 12 bytes for `ties`, with 40-bit sums | 16 already fit in a third of 32 GiB, and packing across words costs arithmetic |

## A write costs what it touches

A set groups its members by their tensors, and the snapshot stores the groups. So a tile knows its deltas without opening
any. Lists of members in each tile were rejected: they repeat for thousands of tiles.

One retraction from a 500 MB `ties` pool of 30 deltas of one tensor each:

| | CPU s | Written MB | Snapshot |
|---|---|---|---|
| Before | 0.8 to 1.6 | 503 | 2 GB |
| After, with a spare model file | 0.01 to 0.03 | 17 to 26 | None |
| After, without one (1 of 6) | 0.62 | 503, copied | None |

Delaying a large snapshot in proportion to its size was built and removed: it would keep retracted payloads on disk for
longer than documented. Instead, a snapshot above 1 GiB of sums that are in memory must replace 16 times its size in deltas.
That ratio comes from disk and merge rates, not from a timed restart. Snapshots are still written whole.

## Memory for the pools that merge

Plain LRU lets two active pools rebuild each other's sums in turn. A pool evicts only one with less than half its demand.
With a limit of 400 MiB that an idle pool had filled, 12 retractions from a 10 MB pool of 300 took 2.4 to 14 CPU s before,
and 0.27 to 0.62 after.

## The roofline of one replacement

The model has 495 million elements. A replacement reads and writes 7.9 GB of sums, reads 1 GB of base and writes 1 GB of
model. A checkpoint's decoding adds 1.2 GB, so the traffic is 18 to 20 GB. `mergemesh-bench replace` measures the floor on one thread:

| Step | CPU s | Cycles an element, at 2.6 GHz |
|---|---|---|
| Sums, at 17 GB/s | 0.46 | 2.4 |
| Base, BLAKE3 and model file | 0.30 | 1.6 |
| Decoding two adapters, or two checkpoints | 0.46 or 1.10 | 2.4 or 5.8 |
| Floor | 1.22 or 1.86 | 6.4 or 9.8 |

It leaves out the arithmetic of summing and finalizing, the selection of thresholds, and allocating the file's pages.
With 40 live and 8 threads, in one run of 3 rounds:

| Write | CPU s | Times the floor |
|---|---|---|
| Retract an adapter, a checkpoint | 1.8, 2.5 | 1.8, 1.9 |
| Replace an adapter, a checkpoint | 3.5, 4.7 | 2.9, 2.5 |

A replacement misses twice the floor by its scan, about 1.3 CPU s, which decodes the new delta once more to find its
thresholds. That has since moved to the payload's verification. `f9a5c8e` gives the benchmark those thresholds too, and ran in turn with its parent
on an idle machine with AVX2, with 20 live and 8 threads. CPU seconds, as the median and range of 3 runs:

| Write | With the scan | Without | Floor | Times the floor |
|---|---|---|---|---|
| Replace an adapter | 5.5 (5.3 to 5.6) | 4.5 (4.4 to 4.6) | 2.0 | 2.2 |
| Replace a checkpoint | 6.7 (6.6 to 6.7) | 5.3 (5.2 to 5.3) | 2.9 | 1.8 |
| Retract an adapter | 3.4 (3.4 to 3.5) | 3.5 (3.4 to 3.5) | 1.5 | 2.3 |
| Retract a checkpoint | 3.6 (3.4 to 3.7) | 3.6 (3.6 to 3.7) | 1.9 | 1.9 |

So checkpoints are within twice the floor, and adapters are not.

Each change by itself, with 7 live, as the CPU seconds of each alternating run:

| Build | Replace an adapter | Replace a checkpoint | Retract an adapter |
|---|---|---|---|
| 24 bytes an element, of which 11 GB fit | 3.7, 6.2, 6.5 | 6.2, 8.5, 10.4 | 2.6, 3.9, 4.5 |
| 16 bytes | 3.4, 6.7, 6.2 | 6.1, 10.4, 10.9 | 2.1, 3.8, 3.7 |
| And trimming large tensors from the scan | 2.9, 7.2, 6.2 | 4.8, 8.8, 8.3 | 1.8, 4.2, 4.4 |
| And keeping those buffers | 3.5, 6.3, 6.5 | 4.4, 8.1, 7.7 | 1.9, 4.2, 4.0 |
| And a sleeping lock around writes (not kept) | 4.2, 5.9, 7.3 | 6.0, 7.8, 7.4 | 2.5, 3.9, 4.0 |

The same build varied twofold with the machine's load, so none of these gains is established. Only the memory, and the count
of decodings in a scan (1 instead of 3 to 5), are certain.

The profile is flat: summing 15%, expanding adapters 8%, finalizing 7%, and 6% spinning on ext4's lock of the model file.
