# The bytes of patches between nodes

## Problem

The slowest writes of `train-local` are [bound by bytes](bursts-on-real-links.md), and patches are about half of those. Applying them also takes 0.18 of a node's 0.7 to 0.9 CPU s for a write.

## What a patch contains

A temporary program played the 60 writes of seed 2741190533 through the harness's generator and the engine, on three attention matrices of early, middle and late layers.
These are MB, scaled to the 223 million adapted elements. Each of the three entropies after the bitmap adds a context to the one before. The last has the exponent, the distance, and the write's old and new trimmed deltas' signs.

| Write | Changed | Bitmap coding | Given the old exponent | And the distance from the base | And the row's and column's rate | Given the payloads |
|---|---|---|---|---|---|---|
| Checkpoint of 2.7e-5, weight 0.3 | 2.1% | 6.9 | 5.1 | 4.8 | 4.7 | 2.0 |
| Checkpoint of 1.3e-4 | 2.6% | 8.6 | 7.1 | 6.6 | 6.5 | 3.3 |
| Unrelated checkpoint of 8e-5 | 11.9% | 26.4 | 25.0 | 23.0 | 22.1 | 11.8 |
| Adapter of rank 1 | 3.3% | 10.1 | 8.5 | 8.1 | 6.5 | 3.7 |
| Adapter of rank 16 | 5.9% | 16.6 | 14.6 | 13.9 | 13.4 | 7.5 |
| Retraction of rank 64 | 16.0% | 42.3 | 40.9 | 32.9 | 32.5 | 18.9 |

The bitmap coding loses about 1.5 MB a version at any size, so the large versions of a burst have the least to gain. An adapter of 0.3 MB causes a patch of 10 MB.

| Consecutive writes in one version | 1 | 2 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|---|
| MB for each write, with bitmaps | 12.1 | 10.8 | 9.6 | 9.0 | 7.9 | 6.6 |

## What smaller patches are worth

`mergemesh-sim training` has one patch size, so an experiment gave a version of k writes 12 MB times k^0.8. These are means of seeds 0, 1, 2, 3 and 5, in simulated seconds. Seed 4 panicked in its report, which is now fixed.

| Variant | p50 | Slowest 6 writes | Maximum | Slowest retraction |
|---|---|---|---|---|
| Unchanged | 2.66 | 6.60 | 8.92 | 1.89 |
| Patches 12% smaller | 2.48 | 6.23 | 8.03 | 1.76 |
| 55% smaller, as given the payloads at no cost | 2.14 | 5.21 | 6.90 | 1.35 |
| 99% smaller | 2.00 | 4.75 | 6.31 | 0.99 |
| Pauses four times as long, within the 1.5 s of promise 25: 51 versions instead of 55 | 2.74 | 6.73 | 8.51 | 1.57 |
| The other owner sends the patches of a node that seeds over 15 MB, which all members know at once | 2.71 | 6.67 | 9.19 | 1.71 |

So neither pacing nor the choice of senders gains, and I built neither. Patches of no size would take 28% off the slowest writes.

## The coding

| Option | Outcome |
|---|---|
| The [bitmaps of container 3](chained-frames.md), whose flags have the exponent as their context | 12.4 MB against 12.1. I had expected a tenth less. They assume one scale, but `ties` also makes an element jump when its elected sign changes |
| Gaps and values as bytes in zstd's Huffman code | Not built. By their entropies, 3 to 12% smaller |
| **A list of gaps and differences in tANS, with a table for each of 8 exponents** | Chosen. Within 2% of the entropy of that model, since a table takes about 10 bytes |
| Also three classes of exponents for the gaps | Not built. About 4% smaller by the entropy, but classifying every element would cost about the time that lists save |
| The distance from the base | Not built. 5 to 10%, and 20% for a large retraction. Every version would read the base, and a version that memory holds as a patch could not be read without it |
| The payloads as the context | Not built. Decoding both checkpoints takes 0.5 CPU s, to save 0.2 s of a link. Only adapters of low ranks might pay |

MB for each write, and the time of applying in one thread with AVX2, relative to bitmaps. The machine was shared, so both codings ran in turn, and each version counts with its fastest of 3 runs.

| Strategy, seed | Writes in a version | Bitmaps | Lists | Time |
|---|---|---|---|---|
| `ties`, 2741190533 | 1 | 12.12 | 11.15 | 0.79 |
| | 2 | 10.75 | 10.14 | 1.01 |
| | 4 | 9.03 | 8.82 | 1.14 |
| `ties`, 880416207 | 1 | 9.18 | 8.25 | 0.71 |
| | 2 | 8.28 | 7.65 | 0.89 |
| | 4 | 6.96 | 6.67 | 1.18 |
| `average`, 880416207 | 1 | 4.64 | 4.30 | 0.59 |
| `task_arithmetic`, 880416207 | 1 | 34.60 | 34.35 | 0.99 |
| `dare_linear`, 880416207 | 1 | 54.07 | 54.07 | 0.99 |

A list's time follows its changes, at about 50 instructions for each, so a section keeps the bitmap once over a sixth of it changes. With AVX-512, whose bitmaps are faster, the first form of lists gained no time.
Clients still get bitmaps, since those of `d9e2014f` refuse other kinds.

## Wasted patches

Temporary log lines classified every received patch, in two runs of 16 nodes at a sixth of the model, on a saturated machine. Duplicates were 0.2 and 0.9% of the bytes, and patches of cancelled or finished jobs 1.8 and 4.7%.
But 8 and 16% were against the base, at about ten times the size, nearly all in one sweep. There the cell split over five or six sets, probably because a cut's timeout is only 2 s at that scale, and the stripe cache holds about four.

The second run had a change that evicts a stripe last while a member needs it as its reference. It did not help, since every set was some member's reference, and I dropped it.
Keeping earlier stripes as patches would make the cache several times as deep. That was not built.

At full scale (the first run below), no patch was against the base, and duplicates were 0.1%. But 7% belonged to cancelled or finished jobs: 25 MB on each node, of which 23 arrived after the session had closed.
They are probably those of one job, which the second of two retractions cancelled. That would be 0.8 s of the slowest retraction's 4.0. An owner drops only the patches that it has not yet written to the socket.

## On `train-local`

One run each of `9268b7705` with and without lists, on a 32-core AMD EPYC, with `--duration 2m --writes-per-minute 14 --history-records 100`.

| Seed, sweep interval | Coding | A node receives, in times the entropy | CPU s for a write | p50 / maximum, s | Slowest retraction, s |
|---|---|---|---|---|---|
| 2741190533, 40 s | Bitmaps | 2.52 | 0.79 | 4.29 / 10.46 | 4.04 |
| | Lists | 2.44 | 0.76 | 4.93 / 10.04 | 3.99 |
| 1593027764, 60 s | Bitmaps | 2.22 | 0.74 | 3.41 / 6.07 | 4.37 |
| | Lists | 2.15 | 0.82 | 3.63 / 7.00 | 4.65 |

In the last run, the processors waited 478 s in all for their host, against 2 to 25 s in the others, so only its bytes compare.
Lists save 3% of a link's bytes. **These runs show no gain in time to fleet:** the simulation predicts about 0.2 s, and single runs differ by more.

## What remains

Without the payloads, the best context that I found is about 15% below the lists. The simulation values that at 0.4 s of the slowest writes, which miss their limit by 2 to 4 s. So no coding of patches reaches it alone.
The DARE strategies change too many elements for lists, and their patches of about 50 MB are unchanged.
