# Where a shared version waits

## Problem

On 16 eight-core machines, a shared version of a 4 GB model took 1.3 s, and the mean node used about a third of its cores. I expected a serial step in an owner's stripes or in the patching.

## Measurement

These figures are from the logs, CPU samples and profile of one run of 150 s at `d70a32f4`, with about 27 versions.

| Part | Measured |
|---|---|
| A stripe with sums, for a replacement | 23 ms at the median, 11 ms in the fastest tenth |
| The gap between two stripes | Mostly 0.4 to 1.2 ms |
| An owner's last stripe, from the version's start | 0.7 to 1.9 s on the median node in most versions, and about 0.15 s before that node's publication unless it waits for a slow owner |
| Idle cores while an owner computes stripes with sums | 12% of the time, whatever the steal |
| A stripe without sums | 0.12 to 0.82 s for about the same work. In those over 0.35 s, on hosts without steal, 49% of the cores were idle and 1.4 cores in the kernel |
| CPU seconds for a write | Stripes and encoding 2.9, patching 1.8 |

So my guess was wrong for the typical version, which is bound by the processor. The idle cores of the mean are those between versions.

## Changes

| Cause | Change | Gain |
|---|---|---|
| `MAP_POPULATE` holds the lock of the address space, so the threads of a stripe without sums mapped its 128 MB one tile at a time | The threads write to the new pages instead | In a C program with 8 threads and 1 or 5 GiB, 3 to 36% less time in 7 of 7 pairs, for -21 to +46% of CPU time. The machine was saturated by others and has fast faults. Not timed in a node |
| After each stripe, the owner's thread summed the sizes of all cached chunks | Each entry keeps its size | About 0.7 ms of a stripe's 23, estimated from the profile. Not timed |

## What was not built

| Option | Why not |
|---|---|
| Two stripes at once, to hide the barrier after each | It can gain at most the idle 12%, or 0.15 s. It needs locks for ranges of the sums, and another estimate of the engine's rate. No quiet machine was available to show the gain |
| Stripes before the node's own patches | The other members would get a slow owner's stripes sooner. But time to fleet is that of the slow node, whose work stays the same, and it would yield more to its decodings |
| Merge a replaced stripe without sums the first time | If the owner stays replaced, the sums are built one version later, and the direct merge is lost |
| Derive the reference of a lagging member's patches, instead of using the base | A request has only that model's digest, and its replaced payloads may be gone |

## What remains

A write costs each node 4.7 CPU s in these two steps, which is 0.6 s on 8 cores. A fifth of the patching is the copy of the model, and a tenth builds the tables of the lists. Both owners of a stripe must answer.
