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
it was not kept.
The largest nodes are the four that take the preload's 50,000 writes, and 12 nodes reproduce them. Seeds were a wrong guess.
heaptrack found 26 MB of live blocks in one that held 46 MB. The rest were partly used pages, and the tops of about 20
arenas, which `malloc_trim` leaves: glibc gives each short-lived thread of a burst its own, up to eight for each core.

| 12 nodes with one I/O and one merge thread, one run each | Median MB | Largest |
|---|---|---|
| Before; 60 nodes | 25.6 | 46.2 |
| Trim and mmap thresholds fixed at 128 KiB, which would map every chunk buffer anew | 24.0 | 39.2 |
| One arena | 23.3 | 35.1 |
| One arena for each configured thread; kept; 200 nodes | 23.8 | 36.0 |

A node with many threads keeps as many arenas, so its threads contend no more than before, and it gains less.

## CPU time

The largest figure, 0.41% of a core, was one `malloc_trim` inside an interval of 5 s. Sampled every 2 s, an idle node takes
2 ms, and a preloaded one takes 10 to 19 ms once, 4 to 8 s after its last traffic. A checkpoint adds 3 ms once. The benchmark
now waits 15 s instead of 10 before its idle interval, keeps its own status requests outside it, and names the busiest node.

What remains grows with a node's links, since each heartbeat is a wakeup. Of 200 nodes under a load average near 70, the
median sent 0.42 KB/s and took 0.13%, and the node with the most links sent 1.08 KB/s and took 0.23%. A node dials the nearest
key in each other region, so those with wide gaps around their keys get the most. That rule also routes imports, and stays.
