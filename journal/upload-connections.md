# The upload's connections, its head and its seeding

## Problem

After [the pipeline](push-pipeline.md), the upload was a checkpoint's slowest stage: 3 to 4 s for 214 MB, and 13 s for a 4 GB model.
A push to a slot also waited for a round trip to the farthest region before its first byte. And `large`, a 4 GB F32 delta on 3 nodes,
took 4.4 times its floor.

## The roofline

Plain TCP between two virtual machines of one region, for 1.3 s each:

| Receiver | 1 connection | 2 | 4 | 8 |
|---|---|---|---|---|
| 8 cores, MB/s | 220, 227 | 417 | 431 | 392 |
| 2 cores, MB/s | 259, 261 | 387 | 391 | 369 |

CUBIC and Reno were no faster than BBR, so the network limits each connection, and no socket option can help. The rates vary with the
machines: those below had probed rates of 65 to 120 MB/s, at which 214 MB take 1.8 to 3.3 s.

## Options

| For the upload | Result |
|---|---|
| **Four request bodies with fixed, alternating stripes (chosen)** | The node reads each body in its turn, so the sockets' buffers do the reordering. It needs no memory and no framing |
| A request for each part, in any order | Not built. It needs a reorder buffer with a budget for each team, and leaves a connection idle between its parts |
| Numbered pieces on whichever connection is ready | Not built. A client fills one socket's 4 MB before the next, so the connections would take turns |

The first 4 MiB use the push's own body, so a small upload has one request, and the node knows the push before the others start. If one
of those is refused, as behind a load balancer without affinity, the client repeats the upload on one connection.

| For the head | Result |
|---|---|
| **Start with the node's local head, and withhold the trailer until the refreshed one equals it (chosen)** | It reuses the precondition of the base's hash. A stale head costs a second upload |
| Send the head after the body | Not built. It needs HTTP trailers, which proxies drop, or a second phase of the request |

## Each change by itself

One build with switches ran `lab-small` on 8 eight-core machines, 5 of them in the client's region, with two checkpoints in each run.
The variants took turns on the same schedules. Seconds, as the median and range.

| Build | Checkpoints | Acknowledged | Verified by all | Served by all |
|---|---|---|---|---|
| One connection, fixed seeding window | 6 | 4.7 (3.0 to 5.3) | 4.7 (2.9 to 5.2) | 9.4 (6.8 to 9.8) |
| Only the growing window | 6 | 4.1 (2.7 to 5.2) | 4.3 (3.0 to 5.4) | 7.9 (6.7 to 9.8) |
| Only four connections | 2 | 3.1 (3.1 to 3.2) | 3.2 (3.1 to 3.3) | 6.8 (6.2 to 7.4) |
| Both | 6 | 2.8 (2.5 to 3.2) | 3.0 (2.7 to 3.7) | 6.9 (4.8 to 7.8) |
| Both, in one more run with a switch that affects only slots | 2 | 3.3 (2.6 to 3.9) | 4.6 (4.3 to 4.8) | 8.1 (7.6 to 8.6) |

The last row shows the noise. The window's gain is within it here, and so is any gain for an adapter, which was acknowledged after 0.9 to 1.6 s.
With both changes, the entry node has verified a checkpoint at most 0.05 s after its last byte, and the acknowledgement comes within 0.7 s of the
time at which the median node has its last chunk. The link is thus the limit.

The head was measured in the bursts of [decode-queue.md](decode-queue.md#bursts-on-two-cores), whose pushes use slots. The median push reached
its node's handler after 0.37 to 0.64 s in six runs without the change, and after 0.25 to 0.47 s in fifteen with it. About 0.1 s of what
is left is the conversion of the input.

## `large`

In a profile, the four transfer threads of a replica used under one core together. The entry node told each of its two neighbors of 2 chunks
at a time, and waited for their confirmations, so the replicas received about 0.45 GB/s. A neighbor's window now grows by one for every 8 chunks
that it has taken, up to 16. A payload of 10 MB thus keeps the window of 2, with which a slow neighbor delays little.

One build with a switch, in turn, on an otherwise idle 32-core machine with AVX2. Each row is one run of two pushes of 4 GB, in seconds.

| Window | Body received | Replicas have it | Acknowledged | Served by all | Floor |
|---|---|---|---|---|---|
| 2 | 2.9, 2.8 | 8.2, 27.5* | 12.2*, 27.5* | 15.1*, 36.2* | 2.5 |
| Growing | 3.5, 3.2 | 4.9, 5.0 | 4.9, 5.7 | 6.1, 7.1 | 2.3 |
| 2 | 3.0, 3.3 | 10.4, 8.9 | 10.4, 9.0 | 11.6, 10.3 | 2.6 |
| Growing | 3.4, 2.6 | 4.5, 4.0 | 11.6*, 18.2* | 12.7*, 19.8* | 2.4 |
| 2 | 2.9, 3.2 | 8.1, 9.0 | 11.8*, 9.0 | 12.9*, 10.3 | 2.6 |
| Growing | 3.3, 3.4 | 5.2, 4.8 | 5.2, 4.8 | 6.5, 6.1 | 2.5 |

\* The disk's write rate fell from over 2.5 GB/s to about 0.45 GB/s for many seconds, as `/proc/diskstats` showed. That is probably also the cause of
the slow runs that earlier measurements left unexplained. The first guess, that replicas missed their early writeback, was wrong.

The median of all six pushes fell from 12.3 to 6.8 s, which is 2.8 times the floor. **The target of 2 is still missed.** Three stages remain:

| Stage | Seconds | Bound by |
|---|---|---|
| The upload | 3.3 | One thread of the entry node: BLAKE3 40%, validation 14%, and writing |
| The replicas' remainder | 1.5 | Their two connections, each with one thread for AES-GCM, BLAKE3 and the copies |
| The merge | 1.2 | It includes the scan, since a canonical payload gets no thresholds on arrival |
