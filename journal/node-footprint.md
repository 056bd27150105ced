# 1,000 nodes on one machine

## Problem

In `mergemesh-bench fleet-local`, idle nodes were within their limits (median 28.9 MB, 0.10% of a core, 0.48 KB/s, 4
threads), so the layout of records in memory and the allocator stayed as they were. But the slowest push took 4.2 s against
a target of 2 s, and the largest node held 90 MB.

## Time to fleet

The first guess was CPU time, but a profile of 100 nodes gave about 2 ms for each node and push, or 60 ms for 1,000 nodes on
32 cores. Most blocked threads were in `rq_qos_wait`, the disk's queue. Every node fsynced a payload exactly one second after
receiving it, so the next write's file creations and record fsyncs waited behind 2,000 fsyncs.

One run each, on a busy machine, without history and with 10 live contributions:

| Variant | Push p50 | Maximum | Retraction maximum |
|---|---|---|---|
| Background fsync after 1 s | 1.55 s | 3.36 s | 2.27 s |
| The same on tmpfs | 0.48 s | 0.62 s | 0.48 s |
| After 1 to 5 s, by the node's key; kept | 0.58 s | 1.45 s | 0.92 s |

No write waits for a background fsync: a replica fsyncs at once. A power loss within those seconds costs another fetch.

## Memory

A node calls `malloc_trim` once its traffic has been quiet for 4 s after a burst. The guess is that the 90 MB belonged to a
seed, and were freed buffers of the preload and of 996 catch-ups. With that call, and other changes since, the largest node
holds 47 to 49 MB; in `baseline` it holds 102 MB. Fixing glibc's trim and mmap thresholds at 4 MiB gave 51 MB in one run, so
it was not kept. What the largest node still holds has not been isolated.
