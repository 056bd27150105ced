# Where a burst's time goes on real links

## Problem

In `train-local`, `upload` and `commit` took 2 to 8 s each when three or more pushes overlapped. Temporary hooks logged every chunk, message and decoding on every node,
beside its link counters, its downlink's queue and `TCP_INFO`. Each figure below is one run of two minutes on an idle 32-core machine, with denser sweeps than the benchmark's.

## Findings

| Candidate | Result |
|---|---|
| Bytes | **The main cause.** Patches were 1.0 to 1.3 times the entropy, beside 1.2 for payloads. An adapter of rank 64 is sent at 1.4 times its entropy |
| TCP | At most 164 retransmissions in a burst, and up to 0.5% duplicate chunks. Reno instead of BBR left the maximum at 7.8 s against 7.7 s. Its retractions were faster, probably through the harness's 60 KB segments |
| Messages | They wait up to 0.2 s within a region at p99, and up to 1 s between regions |
| Uplinks | The source region's are saturated while the mean downlink is 50 to 75% busy. A slow payload left all its relays, so that region exported three copies |
| Decoding | It takes 0.3 to 1.5 CPU s, and about as long in the run queue. In a burst that the links bound, it usually ends within 0.3 s of the last chunk. A retraction's shared merge paused it on an idle core |

## Changes that were tried

None is on main. Their differences may be noise, and the build with all of them failed two tests of the simulation.

Seed 2741190533, `--sweep-interval 40s --writes-per-minute 14`. The limits are 3.7 / 8.4 s, and every row misses one. The last row's commit also has other changes of the merge.

| | p50 / maximum, s | Mean of the slowest 24, s |
|---|---|---|
| Awaited decodings yield to a retraction instead of pausing; not measured alone | 4.35 / 10.3 | 4.96 |
| Also, an upload is read only as fast as it is seeded | 3.87 / 9.9 | 4.76 |
| Also, bulk threads at niceness 0 (not kept) | 3.65 / 10.4 | 4.68 |
| Instead, a relay is bypassed only if it is behind the other stripes | 3.83 / 9.7 | 4.44 |

With the last row, the simulation of a team at three times the capacity delays another team by up to 25 s, against a limit of 4.3 s. That cause is not known.

In the simulation's bursts of 8, none of these gained over 0.2 s of a maximum of 5.9 s: other seeding and request windows, other claims and lookaheads, other relay weights,
deadlines for ordinary requests, strict priority on the uplink, and an entry node that forwards nothing while it seeds. Together some gained up to 0.6 s.

## What remains

Every link carries 2.2 to 2.5 times the entropy, and the limit allows 1.5 times the floor plus 4 s. So a heavy sweep needs fewer bytes. [Patches have little to give](patch-bytes.md).
