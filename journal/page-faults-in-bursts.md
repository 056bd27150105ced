# Page faults, fsyncs and import order in a burst

## Problem

After [the changes to distribution](bursts-and-slow-nodes.md), a sweep still took 4.2 to 5.2 s against 4.9 to 6.2 s, and a heal was
unchanged. Every core was busy. That entry blamed the tunnel, and concluded that only moving work could help.

## Profile and roofline

`perf record -a -e cpu-clock` on five one-core machines, over a load of 280 MB with a sweep. Shares of the busy samples on one of them:

| Part | Share |
|---|---|
| The tunnel and its kernel worker | 28% |
| Merges, about twice their usual cost: this build had no LTO, and its kernels were not inlined | 25% |
| **The first touch of new page cache** in the bulk threads | 14%, or 2.8 to 4.4 ms for each MB on the five |
| The rest of the bulk threads: TLS, hashes, copies and TCP | 13% |
| Messages, the state machine, HTTP and fsyncs | 14% |

These machines report free pages to their host, so a page that has been free for a few seconds faults into the hypervisor. Writing 300 MB
took 0.04 s into recently freed pages, and 0.7 to 0.9 s into others. The harness's probe writes 2.6 GB/s, so the floor
never showed that cost.

A machine that only sends and receives at once carries 68 to 71 MB/s, or 14 ms for each MB. A merge adds about 3 ms. So 210 MB need at least 3.6 s
on a median machine, and the last push of a sweep of 3 s cannot arrive much before 1 s. The slowest machines need up to twice the CPU time.

## Options for the page faults

| Option | Result | Kept |
|---|---|---|
| Recycle the files of retracted payloads | Not built: a sweep has more pushes than retractions, and retracted bytes would stay | No |
| Read unnamed sparse files while idle, and link one as each payload's file | With 10 MB deltas, the faults of one machine fell from 188 samples to 1. With 38 to 200 MB they hardly fell (1,219 to 987), probably since the files had other sizes. An upload of unknown size cannot use one | No |
| Read one sparse file, extended in steps, and evict 2 MiB before each 2 MiB of writes | 1,219 to 844 samples. In a script, 200 MB took 0.54 s against 0.11 to 0.17 s with a file of its full length. Readahead near the end of a file probably makes small, scattered folios | No |
| The same with the full length from the start | 1,219 to 409 samples, for any size and any stored form | Yes |

The faults are moved and not saved. A third of them still occur, and the refill pays for all, so a node of `fleet` uses 7 to 17% more CPU time, at
niceness 19. A node without free memory does nothing, since its new pages replace cached ones, which cause no fault.

## Each change by itself

One binary with switches, on 40 one-core machines, for 16 s with one sweep. Each cell has one run for each of two schedules, in seconds. Two
runs of one variant differ by about 0.5 s on the slowest node, so the median node is the better figure. These builds had the earlier options for page faults.

| Variant | Slowest push, median node | Slowest node | Acknowledgement, p50 | Node CPU |
|---|---|---|---|---|
| `e6447fa` | 3.79, 2.64 | 5.29, 3.38 | 1.87, 1.60 | 2.68, 2.05 |
| No change of this entry | 2.95, 2.51 | 3.67, 3.26 | 1.63, 1.59 | 2.43, 2.00 |
| All, with a linked file for each payload | 1.81, 1.88 | 2.47, 2.97 | 1.10, 1.13 | 2.50, 2.10 |
| Without prefaulting | 2.50, 2.28 | 3.20, 2.91 | 1.31, 1.39 | 2.27, 1.94 |
| Without postponed background fsyncs | 2.91, 1.99 | 7.81, 2.92 | 1.25, 1.47 | 2.37, 1.98 |
| Without announcing only at ticks during a backlog, which was then dropped | 1.80, 1.93 | 2.37, 3.24 | 0.98, 1.41 | 2.04, 2.02 |
| All, with the file that is extended in steps | 2.30, 1.99 | 3.07, 2.97 | 1.29, 1.43 | 2.29, 2.10 |
| That, and a merge waits up to 6 times its duration for arriving payloads; dropped | 2.45, 2.35 | 2.94, 3.23 | 1.07, 1.58 | 2.20, 2.00 |
| That, and the entry node encodes F32 deltas, for 16% fewer bytes; dropped | 2.23, 2.09 | 3.18, 3.10 | 1.50, 1.49 | 2.35, 2.18 |

The 7.81 s belonged to one node, and its cause is unknown. Announcing at ticks saved 3% of the packets.

On 16 two-core machines with 38 to 200 MB, in one burst of 550 MB, one run each:

| Variant | Slowest push: median / slowest node | Slowest retraction |
|---|---|---|
| `e6447fa` | 9.7 / 12.4 | 3.5 |
| No change of this entry | 9.5 / 10.7 | 4.5 |
| With models in memory, the larger seeding window, and this entry's changes but for prefaulting | 7.8 / 9.6 | 1.9 |
| And prefaulting: extended in steps; as kept | 6.6 / 8.6; 6.0 / 9.5 | 1.6; 2.0 |
| Extended in steps, and merges that wait twice their duration | 6.7 / 9.3 | 1.3 |
| Extended in steps, and encoding at the entry node | 5.9 / 7.9 | 1.2 |

Encoding may gain up to 10% here, which one run cannot show. It stayed off because it gains nothing with 10 MB, and adds decoding to every node and merge.

Three changes have no figure of their own:

- **Writeback in steps of 2 MiB**, so that a record's fsync queues behind at most 4 MiB of each file. With all changes off and on, the slowest
  acknowledgement of a retraction in `mixed-local` was 0.39, 1.16, 0.82 s and 0.10, 0.07, 0.27 s. Pushes gained nothing in that comparison, which had the linked files.
- **The order on a link.** The first 32 MiB of a payload pass the later chunks of other imports, and no chunk is queued twice. It is meant for adapters
  behind checkpoints. With 38 to 200 MB, the median push took 8.2 s without and 7.2 s with it, which is within the noise.
- **Wakeups after the state lock**, from [stalls-under-load.md](stalls-under-load.md).

### Commit after any three prepared nodes

Simulated with the arguments of [the earlier entry](bursts-and-slow-nodes.md#each-change-by-itself), as means of 3 seeds, p50 / maximum in seconds.

| Figure | The commit waits for a second region | Any three |
|---|---|---|
| Single push | 0.45 / 0.54 | 0.39 / 0.51 |
| Its acknowledgement | 0.37 / 0.54 | 0.41 / 0.62 |
| Retraction | 0.16 / 0.22 | 0.12 / 0.14 |
| Push in a sweep | 1.10 / 2.05 | 1.06 / 2.40 |

It also ends the wait of writes at the start of a partition, as the heal below shows.

## On real machines

`e6447fa` and the new build ran in turn on the same machines, as root and with default sysctls. Each pair played one schedule, and a cell lists the
three pairs. The new build is the patch of `885ec92` on `474d03a`, and `cdc02a8` for `mixed-local`. All runs passed the history checks and the reference fold.
With so few writes, p99 is the maximum.

| `fleet`: 80 one-core machines, 45 s with one sweep, 80 live, no history | `e6447fa` | New |
|---|---|---|
| Push, maximum of 38 or 39 | 4.85, 11.19, 5.57 | 3.04, 4.17, 3.86 |
| The same on the median node | 2.68, 5.65, 3.58 | 2.25, 3.00, 2.06 |
| Its slowest-machine bound | 1.79, 0.68, 0.91 | 0.81, 0.77, 0.74 |
| Push outside the sweep, p50 | 1.31, 1.17, 1.02 | 1.07, 0.75, 0.83 |
| The same, maximum | 1.99, 1.98, 1.58 | 2.19, 1.16, 1.05 |
| Acknowledgement of a push, p50 | 0.99, 2.12, 0.84 | 1.04, 1.58, 0.78 |
| Retraction, maximum | 0.63, 0.93, 0.53 | 0.58, 0.50, 0.79 |
| CPU seconds of the median node | 4.1, 4.5, 4.2 | 4.8, 4.8, 4.7 |
| Payload bytes over the minimum | 1.013, 1.005, 1.003 | 1.020, 1.001, 1.001 |

One machine of the smallest region served the slowest push last in all six runs.

| `heal`: 40 one-core machines, partitioned for 62 s at 75 writes a minute | `e6447fa` | New |
|---|---|---|
| Convergence, from the start of the heal | 9.7, 10.2, 8.8 | 8.5, 8.5, 6.6 |
| The same on the median node | 6.8, 7.5, 5.2 | 6.8, 5.9, 4.1 |
| Until every node has a first new version | 2.4, 2.3, 1.2 | 2.5, 1.4, 1.2 |
| Floor | 2.8, 3.0, 2.7 | 3.1, 2.8, 2.6 |
| Slowest write in the partition, until its region serves it | 6.1, 5.4, 3.3 | 0.8, 0.8, 0.7 |
| Its slowest acknowledgement | 6.1, 5.3, 3.3 | 2.0, 1.8, 1.9 |

The first version includes the time that the network takes to heal, so faster redialing could gain a second at most. The rest is about 300 MB that the
smallest region imports and forwards, which at 17 ms for each MB takes 5 s. Copies between regions were not measured.

| `mixed`: 40 two-core machines, 60 s, 24 live | `e6447fa` | New |
|---|---|---|
| Push, p50 of 8, 3 and 6 | 13.3, 6.1, 9.4 | 6.2, 2.7, 5.5 |
| Push, maximum | 14.7, 7.6, 11.4 | 11.3, 3.7, 7.4 |
| Its slowest-machine bound | 9.4, 2.3, 6.4 | 8.6, 2.4, 5.8 |
| Acknowledgement of a push, p50 | 6.9, 3.1, 5.0 | 4.0, 2.4, 4.4 |
| Retraction, maximum | 2.8, 1.5, 2.0 | 0.9, 1.0, 1.6 |
| CPU seconds of the median node | 11.7, 9.5, 12.8 | 13.0, 7.4, 11.6 |
| Payload bytes over the minimum | 1.001, 1.001, 0.999 | 1.039, 1.011, 1.002 |

The two slowest pushes of the first pair, 323 MB together, entered at one node of the smallest region, which has 4 nodes and sends a copy to each other region.
A retraction's time is its merge, which shares two cores with the tunnel. It no longer includes the page faults of a new model file, which stays in memory.

| `mixed-local`: 24 nodes on one 32-core machine, 30 s | `e6447fa` | New |
|---|---|---|
| Push, p50 of 8 to 10 | 1.01, 2.11, 0.70 | 0.48, 0.64, 2.34 |
| Push, maximum | 2.23, 10.15, 2.01 | 1.45, 2.30, 3.54 |
| Retraction, maximum | 0.84, 2.49, 0.61 | 0.62, 0.61, 1.53 |
| Its acknowledgement, maximum | 0.08, 1.70, 0.23 | 0.04, 0.40, 1.08 |
| CPU seconds of the median node for each write | 0.53, 0.41, 0.36 | 0.48, 0.44, 0.39 |

Each build had one run in which acknowledgements took seconds at an unchanged CPU time. The 24 nodes share one virtual disk, which suggests its fsyncs.

### One slow link

Five local nodes take 50 writes a minute of 21 MB. After 17 s, a packet filter drops one node's traffic above 2 MB/s for 25 s. Three alternating runs, in seconds:

| On the other four nodes | `e6447fa` | `cdc02a8` |
|---|---|---|
| Acknowledgement of a push before the limit, p50 | 0.16, 0.07, 0.06 | 0.10, 0.07, 0.06 |
| With the limit, p50 of 10 | 0.52, 0.59, 0.51 | 0.06, 0.06, 0.06 |
| With the limit, maximum | 0.89, 0.59, 1.09 | 1.05, 0.58, 0.32 |

The slow node itself recovers later than it did. After a limit of 60 s, three runs each on a busy machine converged in 0.8 to 1.9 s with `e6447fa`, 5.7 to 7.8 s
with `4cc0624`, and 8.4 to 13.9 s with the new build, always to the acknowledged set. The cause was not found. Nodes now keep the system's congestion
control, here BBR, where `e6447fa` selected CUBIC as root, and that is the first thing to check.

## Not built

- **Relaying between regions.** A small source region could send one copy, and let a large one serve the others. That is the next limit of `mixed`.
- **A job that only retracts.** A retraction's merge also takes the pushes that are ready, so in a sweep it waits for their scans.
- **Small payloads with their record,** and **faster returns of killed nodes.**
