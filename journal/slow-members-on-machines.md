# The tail of the training load on separate machines

## Question

On the machines of `train`, `3e43869e` served a write after 5.8 s at p50 and 37 s at p99 in an independent model-run measurement, where the links need 0.5 and 1.5 s.
`train-local` hides that tail, since its nodes are equal, its disks never fill and its links are too slow to show a serial stage.
Which stages make the slowest writes slow on real machines, and do the changes for slow members halve p99 against `3e43869e` on the same machines?
The smallest cluster that answers this is the benchmark's own: 16 nodes and 8 clients' machines, with 8 cores each.

## Result on 16 machines

**p99 was not halved.** It was 19.4 and 23.2 s for `3e43869e`, and 17.6, 15.8 and 28.2 s with all of the main changes. p50 was 0.1 to 1.2 s worse. The limit is 3.4 / 7.4 s.
Nine tenths of the nodes have the slowest writes 0.2 to 3.6 s sooner. The last node is whichever one its host starves, and that varied more between runs than the builds did.

The columns are runs of `train` in their order, on the same AMD EPYC virtual machines with AVX2, each on a new fleet: seed 1630442917, 102 writes, 2,000 earlier records and `deploy/sysctl.conf`.
Traffic went through tunnels on the machines' own cores, and the median probed link carried 342 MB/s. No check of a history failed. The reference fold was skipped.
The floor is 0.3 s plus a write's entropy through one first-in, first-out link: 0.43 / 2.3 s. A pair is p50 / p99 in seconds.

| | `3e43869e` | No chains | `a3e7c985` | `3e43869e` | `2901039b` | `d83a9af7` |
|---|---|---|---|---|---|---|
| **Time to fleet** | **5.7 / 19.4** | **9.1 / 26.2** | **5.8 / 17.6** | **5.7 / 23.2** | **6.9 / 15.8** | **6.2 / 28.2** |
| CPU time that hosts withheld: mean; worst node | 6; 20% | 11; 33% | 6; 15% | 10; 30% | 10; 25% | 8; 41% |
| Acknowledgement | 2.9 / 10.5 | 3.2 / 13.3 | 2.8 / 9.2 | 3.0 / 12.9 | 2.9 / 10.1 | 2.9 / 11.8 |
| Has the record: half of the nodes | 2.3 / 10.3 | 2.8 / 11.6 | 2.4 / 8.2 | 2.5 / 10.6 | 2.4 / 9.2 | 2.6 / 9.2 |
| 90% | 2.4 / 10.3 | 2.8 / 11.7 | 2.5 / 8.2 | 2.6 / 10.7 | 2.5 / 9.4 | 2.7 / 9.4 |
| The last | 2.4 / 10.3 | 2.9 / 11.7 | 2.6 / 8.3 | 2.6 / 10.8 | 2.5 / 9.5 | 2.7 / 9.5 |
| Holds the payload: half | 2.6 / 10.3 | 3.1 / 13.3 | 2.4 / 9.6 | 2.5 / 12.5 | 2.5 / 10.2 | 2.7 / 9.4 |
| 90% | 2.8 / 13.8 | 4.2 / 16.9 | 2.7 / 12.1 | 2.7 / 14.0 | 2.9 / 11.0 | 2.9 / 11.6 |
| The last | 2.9 / 18.4 | 4.9 / 21.2 | 2.9 / 14.9 | 2.7 / 19.6 | 3.0 / 12.6 | 3.3 / 23.0 |
| Serves the write: half | 5.4 / 16.7 | 7.0 / 18.2 | 5.0 / 16.0 | 5.4 / 15.7 | 5.5 / 14.6 | 4.9 / 12.7 |
| 90% | 5.5 / 16.8 | 8.1 / 25.8 | 5.3 / 16.6 | 5.6 / 16.4 | 5.9 / 15.4 | 5.3 / 13.2 |
| The long tail, from 90% to the last | 0.1 / 3.1 | 0.6 / 9.2 | 0.1 / 5.6 | 0.1 / 8.8 | 0.1 / 3.6 | 0.2 / 15.9 |
| Slowest retraction, on any node | 5.2 | 8.3 | 4.4 | 5.3 | 5.1 | 5.7 |
| Up to the 90%: computing; sending; on disk; without CPU, in % | Not sampled | 53; 15; 3; 1 | 62; 11; 3; 0 | 51; 16; 1; 1 | 55; 11; 4; 1 | 56; 10; 3; 1 |
| Waiting for the client and the commit; the payload; the version, in % | | 11; 3; 14 | 12; 1; 11 | 14; 2; 13 | 14; 1; 15 | 15; 1; 13 |
| Stored payloads; received by a node, in times the entropy of 9.9 GB | 1.96; 2.88 | 1.96; 2.84 | 1.30; 2.21 | 1.96; 2.88 | 1.30; 2.22 | 1.30; 2.21 |
| CPU s for a write on the median node | 8.1 | 8.5 | 11.0 | 7.8 | 11.4 | 11.2 |

| Build | Adds |
|---|---|
| No chains: `7d8514ce`, with drafts of later commits | [Derived sets](derived-sets.md), no copies of the sums, the first part of [slow members](slow-members.md), and [slow replicas](slow-replicas.md) |
| `a3e7c985` | [Dense chains](chains-on-a-full-disk.md), and a slow node's larger window |
| `2901039b` | The rest of slow members, chunks from a slow neighbor, and rebases that pause |
| `d83a9af7` | Rebases also pause for a paced upload |

Only the chains' gain stands out from the hosts' noise: a third fewer payload bytes, and 3 CPU s more for each write, which are rebases. The stall of a whole cell by one member's set, which gave the 37 s,
decided no run of `3e43869e` here as far as I examined them, so these runs cannot show that its fix gains. The scripts of those bugs do.

### Why the last ones were last

- **A slower machine.** In the last run, the host of node 14 took over half of its cores for minutes, and it was last for 75 writes. It received 60 to 90 MB/s, so a burst of 1.6 GB of entropy took it 26 s, and each version 3.5 to 5 s.
  The median node served that burst after 12.6 s. In the second run both nodes of the far region were starved.
- **More work.** A write costs each node 2.9 CPU s of stripes, 1.8 of patching, 1.7 of decoding and 2.2 of networking, by a profile of 150 s at `d70a32f4`. In a burst of six, most nodes use 60 to 90% of their 8 cores
  for 9 s while they receive 200 MB/s, and a version takes 3.5 s instead of 1.3.
- **Waiting for others.** When two owners lacked a payload, their replacements had no sums, and the version took 4.4 s on every node. The slowest replacement decides.

### Changes of transfers

| Change | Evidence | Gain |
|---|---|---|
| A slow node's window grows from 24 to 128 chunks | A starved node received payloads at 48 MB/s, and patches at 170 | **Not shown.** With it, node 14 still got only 60 to 90 MB/s from its one neighbor |
| Stripes leave an upstream peer that becomes slow | Two regions waited 1 s for the last stripes of a starved peer | Not timed by itself |
| A slow neighbor that is 32 MiB ahead supplies chunks | Three of a region's six nodes were slow. The others sent 400 MB/s each, received 125, and were last | Not timed by itself |

The window was probably only half of the cause. Under load, a connection within a region had a round trip of 30 to 140 ms instead of 2, and BBR kept its window at 16 to 26 segments, which is 12 to 15 MB/s.
I guessed that CUBIC or four connections would be faster. In 2 s probes beside five busy cores neither was, but no host took more than 22% then, so the starved case is untested.

## What stands in the way

1. **The bytes of a starved node.** It must receive each payload, and the largest burst's entropy alone takes 18 s at 90 MB/s. Patches reached such a node at twice that rate over 15 connections, so payloads from other regions' peers might too.
2. **It still computes its stripes.** Node 14 computed 390 to 520 MB in each version of that burst. It abstains only after two late merges in a row, and does not use its steal time for that.
3. **The processor in bursts.** Six writes need about 50 CPU s on each node, or over 6 s of 8 cores, before any waiting. [The kernels](kernel-limits.md) have at most 30% left, so the limit needs fewer versions in a burst, or a cheaper patch.
4. **Owners without sums.** A third resident owner would hide any one slow member, for half as many stripes and sums again. It was not built.

My mistake: one more run started its new fleet while nodes of the previous one still ran, so it inherited their records. I discarded it before its load.

## Second question

The customer has 600 two-core machines, where cells lie inside regions and a payload passes several relays. No one machine holds more than 16 such nodes.
Where does the time go at that size, and is the final model equal to the reference fold there? Only the full size answers that.

## Result on 494 machines

Only 500 machines were to be had, so the fleet has 494 two-core nodes and not 600, in regions of 197, 148, 99 and 50, with 6 clients' machines. It is **one run** of `af3b7508`: `train` with a 1 GB model,
seed 2087311459, 102 writes and 2,000 earlier records. The median probed link carried 189 MB/s. `3e43869e` did not run on these machines. No check of the history failed, and the final model equals the reference fold.

| | p50 / p99, s |
|---|---|
| **Time to fleet** | **3.0 / 8.4** |
| The floor: 0.3 s plus a write's entropy through one first-in, first-out link | 0.34 / 0.96 |
| The limit | 3.3 / 5.4 |
| Acknowledgement | 1.7 / 7.0 |
| Has the record: half of the nodes; 90%; the last | 1.3 / 6.7; 1.3 / 6.8; 1.6 / 6.8 |
| Holds the payload | 1.4 / 6.7; 1.5 / 6.8; 1.9 / 7.0 |
| Serves the write | 2.1 / 7.4; 2.4 / 7.5; 3.0 / 8.4 |
| The long tail, from 90% to the last | 0.4 / 2.2 |
| Retractions, p50 / maximum | 1.6 / 2.6 |
| Up to the 90%: computing; sending; on disk; without CPU from the host | 44%; 6%; 0%; 1% |
| Waiting for the client and the commit; for the payload; for the version | **41%**; 1%; 7% |
| CPU s for a write on the median node; received, in times the entropy of 2.1 GB | 0.85; 2.34 |

- **The acknowledgement is the tail here.** Five of the six slowest writes were acknowledged after 6 to 7 s, and the whole fleet served them at most 3 s later. They had at most 126 MB of entropy, which a link carries in 0.7 s.
  I did not separate its upload, its decoding on two cores and its replicas. Those decodings are my guess, and come next.
- **The last nodes were slower machines.** For 15 of the 24 slowest writes, the host took 30 to 61% of the last node's CPU time. No node was last for more than 7 writes, and none computed a stripe as a fallback.
- While the earlier records were written as a stream of pushes and retractions, nodes logged 70 merges that failed on a deleted payload. None did during the load. I did not diagnose that.
