# Payload distribution

## Problem

The baseline fetched a whole payload from neighbors after its record arrived. Each hop stored and forwarded 10 MB, and
most nodes of a region fetched it from another region. On 100 one-core machines in four regions its push p50 was 4.2 s
and its maximum 20.6 s, against a floor of 0.32 s and 0.54 s. In the simulation each payload entered each region 17 to
26 times.

## Method

Real figures are from 100 machines (25 a region, round trips of 40 to 200 ms), 10 MB deltas, 50 writes a minute for
45 s. Every run played the same seed: 21 or 22 pushes, one burst of 9 or 10 of them within 1.3 s. Each variant ran once,
so p99 is the maximum, and differences under about 0.3 s in it are noise: two runs of one build gave 3.13 and 2.81 s.
Simulated figures are from 1,000 nodes of 35 to 120 MB/s and 12 pushes, without TCP's dynamics or CPU cost.

Commit `cce020e` has both designs and every variant below behind `MERGEMESH_EXPERIMENT_*` variables (`TREES`, `START`,
`SEED`, `WINDOW`, `LINKWIN`, `RINGS`, `FIXED`, `CC`).

## Striped trees against a swarm

The trees were four, of fanout four, with disjoint interiors. A node requested each stripe from its parent in advance,
so chunks flowed without announcements, and fell back to any holder when a stripe was late.

| | Swarm | Trees |
|---|---|---|
| Real: push p50 / maximum | 1.05 / 3.13 s | 1.46 / 3.40 s |
| Real: until the median node of the slowest region holds the payload, p50 / maximum | 0.62 / 1.42 s | 1.07 / 2.21 s |
| Real: payload bytes received | 1.003x | 1.087x |
| Simulated: push p50 / maximum | 0.72 / 0.88 s | 0.91 / 1.33 s |
| Simulated: control bytes per node and push | 17 KB | 12 KB |

The machines' links differed by a factor of six (23 to 180 MB/s), and a tree runs at the speed of its slowest interior
node, while a swarm asks fast nodes for more. The trees' fallback also fired on slow parents, which caused the duplicate
bytes. They lost before any node was killed, so the swarm stayed.

## When to start

| Start | Real p50 / maximum | Simulated p50 / maximum |
|---|---|---|
| After the commit | 1.95 / 3.40 s | 1.50 / 1.92 s |
| At the end of the upload | 1.10 / 2.33 s | 0.93 / 1.11 s |
| At the first chunk of the upload | 1.04 / 2.44 s | 0.72 / 0.88 s |

Starting before the commit halves the median. Starting at the first chunk adds little for 10 MB from a client next to
the node, whose upload takes 0.02 to 0.3 s. It stayed because it hides the whole upload, which is most of the time for a
large delta or a distant client. Its costs are the rename at the end of the upload, and wasted bytes for an invalid or
repeated upload. The first chunk's hash catches most repeats.

The first plan streamed a separate copy to each replica. That would have doubled the entry node's upload and brought the
payload into one region twice, so the replicas take part in the swarm instead.

## TCP across regions

This was the largest surprise. With importers that rotated by payload, pushes from the two far regions took 2 to 3 s. A
connection that had carried no data needed that long for 1.25 MB: the machines default to BBR, which paced at the 7 Mbit/s
it had measured during the handshake, and the receive window started at 64 KB. Backups then took over, equally cold, and
a payload was imported up to five times.

| Step (whole-set merge, `average`) | Push p50 / maximum |
|---|---|
| 8 importers that rotate by payload | 2.98 / 7.35 s |
| The same importers for each source region | 1.97 / 4.36 s |
| 16 importers | 1.91 / 4.30 s |
| CUBIC and a 4 MiB receive buffer (changed together) | 1.00 / 3.15 s |

Keeping BBR within regions made no difference (1.09 / 2.96 s against 1.05 / 3.13 s).

Links and importers first followed ranks. One failed member then shifted every later rank, which moves a region's imports
onto cold connections just when a failure has to be covered. Both now follow keys on a ring. With 5 of 100 nodes killed
or paused, the slowest push took 1.72 s before and 1.34 s after; those were different workloads, so this shows only that
nothing got worse.

## Backups that fire too early

The first three backups of a stripe counted all the time for which it was blocked. In bursts of 50 MB deltas the importer
was merely busy, and payloads entered each region 1.7 times. They now discount the time in which more urgent transfers
progress, unless a neighbor has gone silent, and a backup stops when it sees another node import the stripe.

That did not solve it: on 1,000 machines the same workload still entered each region 1.6 times, and 200 MB deltas 2.4
times, while the simulation showed 1.0 to 1.03. Three things were wrong:

- An importer gave up on its upstream peer while that link was delivering an earlier payload. It then requested the
  stripe again, often from the same peer, and the first requests were still answered. It now counts from the link's last
  chunk, and cancels its requests when it does give up.
- Any silent neighbor ended the discount, and an idle link is silent for 2 s. Now only the predecessor on the ring counts.
- A backup requested up to 32 chunks at once, which is a whole stripe. It now requests 4.

With the three together, on 52 machines with 50 MB deltas, backup imports fell from 22 to 6 and each region imported 1.005
copies. The two runs had different writes. The stale `blocked_since` after an early return, which I suspected first, is
harmless, because a stored chunk clears it.

## The first round trip across regions

The logs of 52 machines showed the source region complete after 0.25 s, and the farthest region after 0.9 to 1.4 s
instead of about 0.5 s. A plain socket between two machines 200 ms apart reproduced it. Seconds for one request:

| Socket | 2 chunks: first use | Later | 3 chunks: first use | Later | 3 chunks later, `tcp_slow_start_after_idle=0` |
|---|---|---|---|---|---|
| Receive buffer and CUBIC set after the handshake, as before | 0.63 | 0.24 | 0.80 | 0.41 | 0.24 |
| Receive buffer set before it (kept) | 0.20 | 0.24 | 0.41 | 0.41 | 0.25 |
| Both set before it | 0.20 | 0.20 | 0.40 | 0.40 | 0.20 |

The handshake fixes the initial receive window, so the 4 MiB buffer had come too late. An idle connection also restarts
with 10 segments, which held 2 chunks here but not 3, and 16 stripes of 10 MB have up to 3. There are now 32 stripes.

CUBIC from the start also removes the pacing that BBR leaves switched on, which saves 40 ms. But unpaced bursts of 10 chunks
then took 0.6 to 1.65 s against 0.25 s, presumably from losses, so CUBIC is still set after the handshake.

## Fewer messages for each chunk

Each chunk cost about six announcements sent, six received and a request. Nodes now announce four chunks at once while more
are in flight, and refill a link's window of four when three slots are free. An earlier attempt at batching lost because it
kept windows of two. One run each, with the same writes:

| | One at a time, windows 2 / 12 | In fours, windows 4 / 24 |
|---|---|---|
| 52 machines, 50 MB: push p50 / maximum | 2.99 / 3.70 s | 2.29 / 3.14 s |
| The same: CPU time of the median machine | 6.0 s | 5.4 s |
| 52 machines, 10 MB: push p50 / maximum | 1.15 / 1.58 s | 1.08 / 1.52 s |
| 1,000 simulated nodes, 10 MB: push p50 / maximum | 0.81 / 1.04 s | 0.79 / 0.95 s |
| The same: control bytes per node and push | 14.8 KB | 11.3 KB |

Batches of 8 with windows of 8 / 32 were no better. Batches of 4 with windows of 3 / 12 were worse in the simulation
(0.94 / 1.31 s).

## Where a machine's core goes

With 50 MB deltas the median machine was busy for 1.1 s a push, and 0.6 s of that was outside the node process, in the
tunnel that carries these machines' traffic. With 10 MB deltas the node's own time was 46% forwarding, 29% merging and 24%
messages and HTTP. Its largest single item, 22%, was the kernel clearing new page cache, which on these machines faults
into the hypervisor. That is about 6% of the machine's time. Recycling the files of retracted payloads would avoid most
of it, but would keep retracted bytes on disk, so it was not built.

## Before and after on 1,000 machines

One run each, with different seeds and different machines, and with changes to the merge and the transport in between. The
second run also had `tcp_slow_start_after_idle=0`. So the table shows the direction, and no single change's gain.

| | `cd00e74` | `11992e3` |
|---|---|---|
| Median and slowest link | 76 and 9.5 MB/s | 56 and 11 MB/s |
| 10 MB push, p50 / p99 | 0.85 / 2.07 s | 0.95 / 1.67 s |
| Retraction p99 | 1.003 s | 0.79 s |
| 50 MB push, p50 / p99, and copies into a region | 5.28 / 8.80 s, 1.6 | 2.76 / 7.18 s, 1.05 |
| 200 MB push, the same; the first run had more overlapping pushes | 20.5 / 27.6 s, 2.4 | 7.27 / 9.63 s, 1.09 |
| Heal after 90 s, and the pushes during the partition | 13.3 s, 37 | 17.6 s, 54 |
| Copies between regions in the load with failures and the partition | 2.0 | 2.8 |

The last row is unexplained. That load had 44,582 backup imports, against under 130 in each fault-free run. A guess is the heal,
where every importer starts dozens of payloads at once.

Two ideas were estimated and not built. Standing requests from importers would save up to 0.14 s for the farthest pair of
regions, but little in a burst. Canceling a merge that a retraction has made useless would shorten the mean for `redraw`,
but not the tail, because the merge after it must not be canceled.

## Sharing one core

On these machines the network costs CPU: about 140 ms to receive and forward 10 MB. In a burst a merge of 50 ms at
niceness 5 waited up to 1.9 s for the core.

| Niceness of the merge / of forwarding | Slowest retraction | Slowest push |
|---|---|---|
| 5 / 0 | 2.64 s | 2.81 s |
| 0 / 0 | 1.05 s | 2.44 s |
| 0 / 5 (kept) | 0.65 s | 2.42 s |
| 0 / 10, with announcements in threes | 0.57 s | 2.62 s |

Merges of models over 64 MiB first ran at niceness 10. With 200 MB deltas a retraction then waited 24.9 s behind a burst,
so a merge that removes a contribution now always runs at 0, and other large ones at 5.

In those runs the slowest payloads were the ones whose entry node was also forwarding everyone else's. A seeding node now
keeps one chunk in flight instead of twelve. That change was not measured alone.

## Smaller choices

| Variant | Result | Kept |
|---|---|---|
| The entry node announces every chunk to every neighbor | Held in the slowest region after 0.74 s instead of 0.61 s; simulated p50 0.82 instead of 0.72 s | No |
| Windows of 6 chunks and 1 per link, instead of 12 and 2 | No change: 1.06 / 2.85 s | No |
| 3 rings instead of 4 | No change in time; a sixth less control traffic | Yes |
| 6 rings | Simulated p50 0.83 s, 24 KB of control bytes | No |
| Announcing four chunks at once during bursts, with unchanged windows | 6% less control traffic, and a slower maximum (2.94 against 2.42 s) | No |

## A wrong floor

The harness first capped the floor by the rate of one pair of machines across regions, which gave a p99 floor of 6.6 s,
above the measured time. A region imports over many pairs, so that term is gone. The link rate is now probed with every
machine sending and receiving at once, as a forwarding node does: 68 to 71 MB/s, against 110 MB/s in one direction.
