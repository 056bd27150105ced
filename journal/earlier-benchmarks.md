# Earlier benchmarks

These are the complete tables, methods and analyses of the runs before [the training load](training-load.md). "Current" and "now" mean the commit that a section names.
[The manual](../docs/benchmarks.md) has the current figures, and one row for each of these runs that is still the latest of its kind. The tables left the manual because the
publishing, the shared merges and the payload formats have been redesigned since, and a reader took their figures for those of the product.

## Gigabyte models

A BF16 model in a `ties` pool at density 0.2, on AMD EPYC virtual machines with 4 GiB for each core, in four regions that are 65 to
200 ms apart. Traffic goes through a tunnel that uses the machine's own cores. Each row is **one run**: of `4b872e4` for `lab` and `lab-shared`,
`cdc02a8` for `lab-4gb` and `82e48cd` for `lab-small`. Times are p50 / maximum in seconds; of an even count, p50 is the lower median. No run of these builds violated a promise, and each
final model equals the offline merge.

| Benchmark | Write | Count | `e6447fa` | Current | Bound | Target | Result |
|---|---|---|---|---|---|---|---|
| `lab`: 1 GB, 40 slots, 16 eight-core machines, with bursts | Adapter | 9 | 5.7 / 7.6 | 2.6 / 4.8 | 0.7 / 4.0 | 2 / 4 | **p50 missed**; the maximum is 1.18 times its bound |
| | Checkpoint | 7 | 10.5 / 12.9 | 3.9 / 5.9 | 3.8 / 4.8 | 5 / 10 | Met |
| | Retraction | 2 | 3.5 / 3.8 | 0.7 / 1.0 | | 1 / 1.5 | Met |
| | Rollback | 2 | 3.1 / 4.6 | 2.0 / 2.3 | | 3 | Met |
| `lab-4gb`: 4 GB, 24 slots, 32 eight-core machines | Adapter | 5 | 22.1 / 23.9 | 4.0 / 4.9 | 1.2 | 8 | Met |
| | Checkpoint | 1 | 51.7 | 11.6 | 11.1 | 24 | Met |
| | Retraction | 2 | 15.8 / 16.6 | 1.8 / 2.3 | | 6 | Met |
| `lab-small`: 1 GB, up to 4 live, 40 two-core machines | Adapter | 3 | 10.6 / 10.7 | 3.3 / 3.7 | 0.7 | 6 | Met |
| | Checkpoint | 3 | 18.3 / 18.8 | 6.9 / 7.0 | 3.7 | 10 | Met |
| | Retraction | 4 | 5.1 / 6.0 | 1.7 / 2.4 | | 3 | Met |
| `lab-shared`: 1 GB, 40 slots, 40 two-core machines, 8 of 16 writes in a burst | Adapter | 7 | 89.8 / 101.9 | 4.9 / 19.2 | 0.8 / 5.6 | 5 / 10 | **Maximum missed** |
| | Checkpoint | 6 | 89.7 / 101.7 | 7.5 / 21.7 | 3.9 / 9.2 | 9 / 18 | **Maximum missed**, and the upper median is 16.2 |
| | Retraction | 3 | 64.3 / 70.4 | 4.7 / 5.2 | | 3 / 6 | **p50 missed** |

- In `lab-4gb`, both builds played the same schedule on the same machines. The links' rate changes over minutes: the median link probed 78 MB/s
  for `e6447fa` and 160 MB/s for the current build.
- In `lab`, they played the same schedule on different machines. On those of `e6447fa`, `cdc02a8` took 4.2 / 6.2 s for adapters, 6.0 / 7.9 s for
  checkpoints and 0.8 / 1.1 s for retractions, at 96 MB/s against 156. In that run most nodes merged locally, and the few that shared waited for them.
- The two-core figures of `e6447fa` are from other machines and schedules. Its `lab-shared` had 13 of 16 writes in bursts, and no room for its snapshot
  on the 24 GB disks, so it twice took over 60 s to converge. On those machines and that schedule, the shared merges of `11c935a` took 19.3, 19.4 and 4.7 s.
  With its sums on disk, `e6447fa` has taken 7 to 28 s.

| Cost of one write on the median node, `e6447fa` / current | CPU seconds | Disk reads, GB | Disk writes, GB | Received, MB | Peak private memory, GB |
|---|---|---|---|---|---|
| `lab` | 9.4 / 3.4 | 0 / 0 | 0.3 / 0.1 | 87 / 154 | 11.5 / 6.5 |
| `lab-4gb` | 104 / 10.5 | 0.1 / 0 | 4.2 / 0.2 | 159 / 441 | 11.8 / 17.8 |
| `lab-small` | 9.8 / 4.2 | 0 / 0 | 1.0 / 0.1 | 73 / 73 | 0.06 / 2.0 |
| `lab-shared`; its targets of 6 s and 1.5 GB are met | 15.2 / 3.0 | 4.8 / 0.1 | 2.3 / 0.1 | 94 / 148 | 3.0 / 4.8 |

The current build's memory includes its two models, which `e6447fa` kept in the page cache.

| On machines like those of `lab` | `e6447fa` | Current | Target | Result |
|---|---|---|---|---|
| 12 writes a minute for 10 minutes at `cdc02a8`, with 2 nodes killed at a burst in the first | Not run | p50 3.8 s, maximum 14.0 s, at that burst. p50 of the second and the last minute: 4.1 and 2.0 s | No backlog | Met |
| `follow`: bytes of the next version, p50 of 5 | The whole model | 6.4% | A tenth | Met |
| `follow`: time; a synced write of the file takes 0.5 s | 5.1 s | 0.9 s | 1 s more than that write | Met |
| `promote`: until the fleet has it, and bytes between nodes | 48 s, 14.9 GB | 2.2 s, under 0.05 MB | No model bytes; 1 s more than that write | **Time missed**: the entry node, the replicas and the others write their copies in turn |
| `rejoin` after 5 writes, and with an empty disk | 52 s, 83 s | 7.7 s, 28 s | 10 s, 45 s | Met |

[The merge benchmarks](#4-gb) have `large`, a push of a 4 GB F32 delta, which misses its target at 2.8 times the floor.

### 600 machines

`lab-600` plays the schedule of `lab-shared` on 600 two-core machines, and then kills 5% of the nodes at a burst of four pushes. Both columns are one run of
`82e48cd`, which [delayed shared merges in a burst](shared-merges.md#delaying-a-merge); the current build does not. The median link probed 59 MB/s with all 600 machines
sending, and 136 MB/s with 40. No machine was lost, no promise was violated, and the final model equals the offline merge.

| Time to fleet, p50 / maximum in seconds | 40 machines | 600 machines | Target | Result |
|---|---|---|---|---|
| All 16 writes without faults | 5.5 / 21.7 | 5.8 / 19.2 | 1.3 times that of 40 | Met |
| 7 adapters | 4.2 / 19.3 | 3.6 / 19.1 | | |
| 6 checkpoints | 7.3 / 21.7 | 8.2 / 19.2 | | |
| 3 retractions | 3.5 / 4.0 | 2.5 / 3.0 | | |
| The burst with failures | 14.8 / 18.0 | 12.3 / 12.5 | Twice that of 40 | Met |

On 600 machines, one push of that burst ended with `outcome_unknown` and is not timed. A node used 3.1 CPU seconds for each write, and none had to
compute a stripe for a late peer.

### Where the time goes

Mean seconds on the last node to serve a write that overlaps no other.

| Case | Client | Transfer, commit and verification | Merge |
|---|---|---|---|
| `lab`, adapter | 0.4 | 0.5 | 1.1 |
| `lab`, checkpoint | 0.5 | 2.0 | 1.3 |
| `lab-4gb`, adapter | 0.5 | 1.3 | 2.3 |
| `lab-4gb`, checkpoint | 0.5 | 8.6 | 2.5 |
| `lab-shared`, adapter | 0.5 | 1.0 | 2.5 |
| `lab-shared`, checkpoint | 0.5 | 3.8 | 2.4 |

- **In `lab`,** the median node serves an isolated adapter after 1.5 s. The farthest nodes come last, since their patches cross regions. Both modes cost
  about the same there, and which one the nodes settle on differs between runs.
- **Bursts on two cores** are bound by the processor. The tunnel, the verification of each payload and the shared merges compete for it,
  so the last of 880 MB is verified after 20 s on the slowest node, and served after 22 s.
- **Sharing wins there.** With `MERGEMESH_FORCE_SHARING=false`, three isolated pushes to `lab-shared` took 27 to 31 s and 47 CPU
  seconds each, at `11c935a`.
- **At 4 GB** the link is the limit: a version's patches have about 260 MB, and a checkpoint 880 MB.

## F32 deltas on up to 100 machines

`e6447fa` and the current build ran in turn on the same machines, with default sysctls, for three schedules. The loads last 30 to 60 s, which is
shorter than the harness's presets; [the journal](page-faults-in-bursts.md#on-real-machines) has their sizes, commits and
costs. A cell lists the three runs, in seconds.

| Benchmark | Figure | `e6447fa` | Current | Target | Result |
|---|---|---|---|---|---|
| `fleet`: 10 MB, 80 one-core machines | Push p50 outside a sweep | 1.31, 1.17, 1.02 | 1.07, 0.75, 0.83 | 0.5 | **Missed** |
| | Push maximum outside a sweep | 2.0, 2.0, 1.6 | 2.2, 1.2, 1.1 | 0.9 | **Missed** |
| | Push maximum in a sweep | 4.9, 11.2, 5.6 | 3.0, 4.2, 3.9 | 2.3 | **Missed** |
| | Retraction maximum | 0.63, 0.93, 0.53 | 0.58, 0.50, 0.79 | 0.35 | **Missed** |
| `heal` after 62 s and about 40 pushes, 40 one-core machines | Convergence | 9.7, 10.2, 8.8 | 8.5, 8.5, 6.6 | 9, for 1,000 machines and 90 s | Not run at that size |
| | Slowest write during the partition | 6.1, 5.4, 3.3 | 0.8, 0.8, 0.7 | Twice the fault-free p99 | Met at this size |
| `mixed`: 38 to 200 MB, 40 two-core machines | Push p50 | 13.3, 6.1, 9.4 | 6.2, 2.7, 5.5 | 1.2 | **Missed** |
| | Push maximum | 14.7, 7.6, 11.4 | 11.3, 3.7, 7.4 | 4; the bounds are 8.6, 2.4, 5.8 | **Missed** in 2 of 3 |
| | Retraction maximum | 2.8, 1.5, 2.0 | 0.9, 1.0, 1.6 | 0.7 | **Missed** |
| `mixed-local`: 50 MB, 24 nodes on 32 cores | Push maximum | 2.2, 10.2, 2.0 | 1.4, 2.3, 3.5 | 1 | **Missed** |
| | Retraction maximum | 0.84, 2.49, 0.61 | 0.62, 0.61, 1.53 | 0.4 | **Missed** |

A sweep or a heal keeps every core busy, and the smallest region comes last. Preparing page cache while idle costs a node of `fleet` 7 to 17%
more CPU time. In `mixed-local`, each build had one run whose acknowledgements took seconds, probably on the one shared disk.
One node of five at 2 MB/s no longer slows the others' median acknowledgement (0.06 s, against 0.5 s with `e6447fa`), but it needs 8 to 14 s to catch up
once its link recovers, against 1 to 2 s.

## Growth

`testing/cases/support/measure_growth.py` generates a year of 3,000 daily pushes in 400 uneven slots, with 10% retractions, and measures three nodes. The times are from one run on a 32-core machine,
before the indexes were made smaller and the snapshot was streamed. The records have no messages, and the figures of `d9e2014f` are from an earlier run.

| After one year | Target | `d9e2014f` | Now |
|---|---|---|---|
| Resident memory, after a replay and after a restart | 250 MiB | 1,150 MiB | 205 and 180 MiB |
| The same after three years | 500 MiB | | 452 and 410 MiB |
| Restart | 5 s | 37 s | 2.1 s |
| Start without a snapshot, as after an upgrade | | 37 s | 29 s |
| Join | 20 s | 65 s | **48 s** |
| `rollback --wait fleet` of one slot; the slowest push to another pool | 0.5 s; no wait | 5 s; 2 s | 0.05 s; 0.046 s, against 0.006 s when idle |
| The same for all 400 slots | | | 0.8 s; 0.4 s |
| `list`; its client's memory | 0.2 s | 16 s; 1.8 GB | 0.05 s; 36 MiB |
| The page's contributions | 1 MiB | 343 MiB | 0.48 MiB |

## Other targets

The figures from here on were measured at `11992e3`, and have not been repeated since. The baseline, `4712dff`, fetches whole
payloads after the commit, and merges the whole set for every version.

A cell has the median of three runs, and the worst run in parentheses. The rows for 1,000 machines are one run. Methods and
bottlenecks are [below](#1000-machines) for `fleet` and `heal`, in [the benchmarks on one machine](#benchmarks-on-one-machine) for `fleet-local`,
`spread`, `sync`, `write` and `pull`, and in [the merge benchmarks](#merge-benchmarks) for `storm`, `merge` and `large`. Other sections
cover [the interfaces](#curl-the-command-line-and-python) and [simulated fleets](#simulated-figures).

| Benchmark and case | Target | Baseline | Current | Floor | Peer | Commit | Result |
|---|---|---|---|---|---|---|---|
| `fleet`, `ties`: push p50 | 1.5 s | 6.2 s | 0.95 s | 0.36 s | | `11992e3` | Met |
| `fleet`, `ties`: push p99 | 5 s | 16.3 s | 1.67 s | 0.65 s | | `11992e3` | Met |
| `fleet`, `ties`: push p99 over its floor | 1.5x | 42x | 2.6x | | | `11992e3` | **Missed** |
| `fleet`, `ties`: retraction p99 | 1 s | 2.79 s | 0.79 s | 0.21 s | | `11992e3` | Met |
| `fleet`, `dare_linear`: push p50 | 1.5 s | Not run | 1.65 s | 0.38 s | | `11992e3` | **Missed** |
| `fleet`, `dare_linear`: push p99 | 5 s | Not run | 3.58 s | 0.55 s | | `11992e3` | Met |
| `fleet`, `dare_linear`: push p99 over its floor | 1.5x | Not run | 6.5x | | | `11992e3` | **Missed** |
| `fleet`, `dare_linear`: retraction p99 | 1 s | Not run | 2.39 s | 0.21 s | | `11992e3` | **Missed** |
| `fleet`, 5% of nodes down: push p99 | 2x fault-free | Not run | 2.09 s, 1.3x | 0.47 s | | `11992e3` | Met |
| `fleet`, 5% of nodes down: retraction p99 | 2x fault-free | Not run | 0.97 s, 1.2x | 0.21 s | | `11992e3` | Met |
| `heal` after 90 s | 15 s, or 1.5x the floor plus 3 s | Not run | 17.6 s | 8.0 s | | `11992e3` | **Missed** |
| `heal` after 10 minutes | The same | Not run | 7.6 s | 4.1 s | | `11992e3` | Met |
| `fleet-local`: push p99 (maximum of 14 to 17) | 2 s | 11.9, 7.89 s (two runs) | 0.78 (3.18) s | 0.033 s | | `11992e3` | **Missed** in 1 of 3 runs |
| `fleet-local`: retraction p99 (maximum of 8 to 11) | 2 s | 9.72, 7.69 s | 0.37 (1.22) s | 0.004 s | | `11992e3` | Met |
| `fleet-local`: heal | 10 s | 3.4, 3.0 s | 1.0 (3.7) s | 0.041 s | | `11992e3` | Met |
| `fleet-local`: idle private memory, largest node | 40 MB | 101, 97 MB | 34.5 (38.6) MB | | | `11992e3` | Met |
| `fleet-local`: idle CPU, median node | 0.2% | 0.12%, 0.16% | 0.12% (0.14%) | | | `11992e3` | Met |
| `fleet-local`: idle CPU, busiest node | 0.2% | 0.16%, 0.21% | 0.23% (0.26%) | | | `11992e3` | **Missed** |
| `fleet-local`: idle traffic, busiest node | 2 KB/s | 0.59, 0.58 KB/s | 1.30 (1.43) KB/s | | | `11992e3` | Met |
| `spread`, 50 MB to 32: time | 0.5x libtorrent | 0.98 s | 0.61 (0.65) s, 0.54x (0.56x) | 0.39 s | libtorrent 1.17 s | `11992e3` | **Missed** |
| `spread`, 50 MB to 32: CPU per GB | 1.2x the floor | 3.78 s | 2.91 (3.07) s, 1.35x (1.59x) | 2.00 s | libtorrent 2.96 s | `11992e3` | **Missed** |
| `spread`, 200 MB to 16: time | 0.5x libtorrent | 2.08 s | 1.12 (1.16) s, 0.67x (0.68x) | 0.71 s | libtorrent 1.72 s | `11992e3` | **Missed** |
| `spread`, 200 MB to 16: CPU per GB | 1.2x the floor | 3.57 s | 2.66 (2.80) s, 1.46x (1.52x) | 1.88 s | libtorrent 2.78 s | `11992e3` | **Missed** |
| `spread`, both sizes: received bytes | 1.05x | 1.001x | 1.001x (1.001x) | 1x | | `11992e3` | Met |
| `spread`, both sizes: bytes into a region | 1.1x | 2.6x and 1.6x | 1.002x (1.002x) | 1x | | `11992e3` | Met |
| `sync`: equal sets, 50,000 and 500,000 records | 200 B | Not run | 117 (117) B | | | `11992e3` | Met |
| `sync`: 100 newest, both sizes | 4 KB plus the records | Not run | 757 (757) B | | | `11992e3` | Met |
| `storm`: push at 25,000 live over 100; five strategies, two runs | 1.5x plus one manifest hash | Not run | 1.25x (1.34x); 9.1 to 10.6 ms | | | `11992e3` | Met |
| `storm`: retraction, the same | 1.5x plus one manifest hash | Not run | 1.39x (1.51x, within the hash's 0.18 ms); 3.8 to 4.9 ms | | | `11992e3` | Met |
| `storm`: one push at 25,000 live | 1.5x the floor | Not run | 2.5x (3.0x) | 3.1 to 4.7 ms | | `11992e3` | **Missed** |
| `storm`: one retraction at 25,000 live | 1.5x the floor | Not run | 2.5x (3.0x) | 1.4 to 2.3 ms | | `11992e3` | **Missed** |
| `storm`: restart at 25,000 live; two runs | Reuses accumulators | Not run | 0 deltas read; 1.06, 1.25 s | | | `11992e3` | Met |
| `storm`, 256 KB, 100 live, five strategies: one push | 1.5x the floor | 43 to 90 ms | 8.0 to 8.7 (9.2) ms, 2.7 to 3.0x (3.8x) | 2.7 to 3.0 ms | | `11992e3` | **Missed** |
| `storm`, 256 KB, 100 live, five strategies: one retraction | 1.5x the floor | 38 to 84 ms | 2.8 to 3.7 (3.7) ms, 2.8 to 3.0x (4.2x) | 0.9 to 1.2 ms | | `11992e3` | **Missed** |
| `storm`, 256 KB, 1,000 live, five strategies: one push | 1.5x the floor | 1,581 to 3,226 ms | 7.9 to 9.2 (9.4) ms, 3.0 to 3.3x (3.7x) | 2.7 to 3.0 ms | | `11992e3` | **Missed** |
| `storm`, 256 KB, 1,000 live, five strategies: one retraction | 1.5x the floor | 2,312 to 3,847 ms | 3.0 to 4.2 (4.2) ms, 3.3 to 3.6x (4.2x) | 1.0 to 1.2 ms | | `11992e3` | **Missed** |
| `storm`, 10 MB, 1,000 live, three strategies: one push | 1.5x the floor | 30.9 s (`ties`) | 57 to 88 (106) ms, 2.9 to 4.2x (5.1x) | 21 to 25 ms | | `11992e3` | **Missed** |
| `storm`, 10 MB, 1,000 live, three strategies: one retraction | 1.5x the floor | 29.7 s (`ties`) | 16 to 31 (40) ms, 2.5 to 3.2x (4.8x) | 6.5 to 10.4 ms | | `11992e3` | **Missed** |
| `storm`, 256 KB, 1,000 live: restart of five pools | Reuses its accumulators | 2.22 s | 0.17 (0.23) s, no delta read | | | `11992e3` | Met |
| `storm`, 10 MB, 1,000 live: restart of three pools | Reuses its accumulators | 22.1 s (one pool) | 0.65 (0.72) s, no delta read | | | `11992e3` | Met |
| `merge`, one thread: `average`, verified inputs | 2x mergekit's function | | 6.17 (5.69) GB/s, 0.74x (0.70x) | 21.9 GB/s | mergekit 8.24 GB/s | `11992e3` | **Missed** |
| `merge`, one thread: `ties`, with its scan and trims | 40x mergekit's function | | 1.79 (1.79) GB/s, 54x (53x) | 21.9 GB/s | mergekit 0.034 GB/s | `11992e3` | Met |
| `merge`, one thread: `dare_linear`, verified inputs | 10x mergekit's function | | 3.91 (3.72) GB/s, 13x (12x); 9.3x with the scan | 21.9 GB/s | mergekit 0.302 GB/s | `11992e3` | Met |
| `merge`, 8 threads: `average`, `ties`, `dare_linear`, as above | 70% of linear scaling | | 35.1, 10.1, 24.4 GB/s; 72% (71%), 70% (69%), 82% (73%) | 68 GB/s | mergekit 10.1, 0.038, 0.307 GB/s (one run) | `11992e3` | Met |
| `merge`, one thread, whole command: `average`, `ties`, `dare_linear` | None | 0.93, 0.44, 0.62 GB/s | 1.79 (1.71), 1.21 (1.14), 1.43 (1.40) GB/s | 21.9 GB/s | mergekit 0.239, 0.031, 0.136 GB/s | `11992e3` | |
| `write`: acknowledgement of 200 MB | 1.5x the floor | 0.83 s | 0.38 (0.40) s, 3.0x (3.0x) | 0.13 s | | `11992e3` | **Missed** |
| `write`: small writes a second | 5,000 | 1,510 | 6,329 (5,716) | | | `11992e3` | Met |
| `large`: push of 1 and 2 GB; disk, two runs | Linear | 1 GB: 5.7 (6.5) s | 1.8 (1.9) and 3.2 (3.5) s | Probe unstable: 1.4 to 7.2 s | | `11992e3` | Met |
| `pull`: download rate | 90% of nginx | 6.1 GB/s | 20.8 (20.1) GB/s, 130% (129%) | | nginx 15.5 GB/s | `11992e3` | Met |
| `pull`: time to fleet during downloads | Unharmed | 0.263 s, idle 0.128 s | 0.125 (0.133) s | Idle: 0.051 s | | `11992e3` | **Missed** |
| `pull`: time to fleet during derivations of old versions | Unharmed | Has no old versions | 0.054 (0.059) s | Idle: 0.051 s | | `11992e3` | Met |

## 1,000 machines

Commit `11992e3`, one run. Each node has its own AMD EPYC virtual machine with one core and 4 GiB; one machine in each
region has four cores and also runs the clients. The four regions are 40, 80, 110, 130, 160 and 200 ms apart. The network
is a tunnel with an MTU of 60,000 that uses each machine's own core. `tcp_slow_start_after_idle` is 0, as
[`deploy/sysctl.conf`](../deploy/sysctl.conf) recommends. Clocks agree within 0.1 s at worst.

With all machines sending and receiving at once, the median link carried 56 MB/s, a tenth of them under 35 MB/s, and the
slowest 11 MB/s. The floor uses the median. Other sets of these machines probed 71 to 89 MB/s, which gives a lower floor.

The harness ran in split mode with `--seed 5730 --delta-size 10MB --live-count 80 --history-records 50000 --duration 470s
--health-timeout 750ms`: `ties` with density 0.2, at 50 writes a minute. One load covers the first four phases below, and
no phase violated a promise. Times are in seconds.

| Phase | Write | Samples | p50 | p99 | Maximum | Floor of p50 / p99 |
|---|---|---|---|---|---|---|
| No faults, 236 s | Push | 102 | 0.95 | 1.67 | 1.75 | 0.36 / 0.65 |
| | Retraction | 89 | 0.33 | 0.79 | 0.79 | 0.18 / 0.21 |
| 25 nodes killed and 25 paused at a burst, the four busiest included, 70 s | Push | 26 | 0.89 | 2.09 | 2.09 | 0.36 / 0.47 |
| | Retraction | 25 | 0.35 | 0.97 | 0.97 | 0.18 / 0.21 |
| Those nodes return and catch up, 74 s | Push | 30 | 0.83 | 7.57 | 7.57 | 0.36 / 0.71 |
| | Retraction | 24 | 0.37 | 6.61 | 6.61 | 0.18 / 0.21 |
| All regions cut off from each other, 90 s; until the own region serves it | Push | 54 | 0.47 | 5.42 | 5.42 | |
| | Retraction | 39 | 0.11 | 3.51 | 3.51 | |
| `dare_linear` in a new pool, no faults, 70 s | Push | 32 | 1.65 | 3.58 | 3.58 | 0.38 / 0.55 |
| | Retraction | 26 | 0.68 | 2.39 | 2.39 | 0.18 / 0.21 |

- Time that a client spent on nodes that were down is left out. With it, the slowest push under failures took 2.73 s, and
  the slowest retraction 1.38 s.
- The returning nodes served again within 7.6 s. The slowest push of that phase began 0.3 s before the partition.
- Writes in the first 5 s of the partition waited up to 5.3 s for their acknowledgement. No later one waited over 1.2 s.
- `dare_linear` had 76 to 86 live contributions. Up to 80, its `mask=auto` rereads all 800 MB for each version, which
  is why it misses its targets. `mask=rotate`, the default, avoids that.
- 996 empty nodes joined 4 that held 50,000 records and 800 MB of payloads, and all served the model after 37 s.

| Resource, for the 470 s load | Median node | Largest |
|---|---|---|
| CPU of the node process | 4.3% of a core | 7.1% |
| Peak private memory, most of it accumulators | 91 MB | 109 MB |
| Messages sent | 6.7 KB/s | 12 KB/s |
| Payload sent, of 2.12 GB received | 2.10 GB | 3.73 GB |

Nodes received 1.001 times the payload bytes that they needed. Between regions, the fault-free runs with 10, 50 and 200 MB
deltas moved 1.10, 1.05 and 1.09 times the minimum. The load with failures and the partition moved 17.7 GB, 2.8 times the
minimum.

### Heal

After the 90 s partition, the regions lacked 27 to 43 payloads. The median node had its first one after 2.4 s, and then
received about 49 MB/s. In the region that lacked most, it had all of them after 11.2 s, and the slowest machine after
17.5 s. The limit is each machine's core, as in a burst.

The 10 minute partition had 5 writes a minute. Two machines were lost, for an unknown reason, before their histories
were complete. They count as down, so that figure covers 998 nodes.

### The slowest pushes

Seconds from the request, without faults. The first two rows are the slowest 1%.

| Push | Pushes within 1.5 s | Upload ends | Median node holds it | 99% hold it | Acknowledged | Last node to serve holds it | Fleet serves it |
|---|---|---|---|---|---|---|---|
| Slowest | 6 | 0.23 | 0.93 | 1.10 | 1.17 | 1.56 | 1.75 |
| Second | 4 | 0.40 | 0.94 | 1.02 | 1.13 | 1.59 | 1.67 |
| Third | 5 | 0.33 | 0.94 | 1.07 | 1.16 | 1.47 | 1.65 |
| Median | 4 | 0.16 | 0.42 | 0.57 | 0.61 | 0.67 | 0.95 |

The tail is bursts on saturated cores, and the last 0.5 s belongs to the slowest 1% of machines. The last node of the
first and third rows needed 1.6 times the median node's CPU time, although it sent less than half as much. The floor
assumes that every machine has the median link and needs no CPU time for anything else. In
[a profile on 52 machines](payload-distribution.md#where-a-machines-core-goes), more than half of a core's busy
time went to the tunnel, and the rest to TLS, hashing, the page cache and merges.

## Node count and delta size

Push time to fleet as p50 / p99 in seconds, for `ties`, with the floor of each in parentheses. Each cell is one run, and
with under 100 samples p99 is the maximum. The columns played the same seeds.

| Delta, writes a minute | Pushes | 10 machines | 100 machines | 1,000 machines |
|---|---|---|---|---|
| 10 MB, 50 | 82 to 102 | 0.64 / 1.60 (0.29 / 0.53) | 0.77 / 1.49 (0.31 / 0.48) | 0.95 / 1.67 (0.36 / 0.65) |
| 10 MB, 50, the baseline | 12 to 26 | 1.90 / 9.79 (0.32 / 0.35) | 3.54 / 23.7 (0.31 / 0.42) | 6.20 / 16.3 (0.36 / 0.39) |
| 50 MB, 20 | 13 | 3.52 / 10.6 (0.74 / 1.48) | 2.50 / 8.50 (0.85 / 1.86) | 2.76 / 7.18 (1.08 / 2.85) |
| 200 MB, 6 | 5 | 11.9 / 15.5 (2.38 / 2.46) | 7.04 / 7.52 (2.75 / 2.78) | 7.27 / 9.63 (3.74 / 3.78) |

![Push time to fleet against node count, for each delta size](time-to-fleet.png)

- The 10 and 100 machines ran `d598ae4`, with links of 89 and 78 MB/s. The 10 MB cell for 10 machines leaves out the first
  35 s, which overlapped the preload.
- With 2 or 3 nodes in a region, a large delta crosses regions on as few connections, and one carried 21 MB/s in a probe.
- The baseline had about 10 live contributions and no history, which favors it. At 1,000 machines its figures leave out the
  first 10 s, which overlapped the preload, and cover 997 nodes and the writes of three regions. The fourth client's
  history is missing, so that one run could not be checked against the promises.

## 32 local nodes

```sh
cargo build --release --workspace
target/release/mergemesh-harness run --nodes 32 --regions 4 --delta-size 10MB --live-count 30 --duration 45s
```

The load is 50 writes a minute into a `ties` pool, on a 32-core AMD EPYC virtual machine. The builds took turns in three
rounds, each with a new seed that they shared. A cell has the median run in seconds, and the worst in parentheses. A run has
19 to 23 pushes and 15 to 19 retractions, so p99 is the maximum. No run violated a promise.

| Build | Push p50 | p99 | Floor | Retraction p50 | p99 | Floor |
|---|---|---|---|---|---|---|
| `11992e3` | 0.12 (0.15) | 0.47 (0.53) | 0.026 | 0.043 (0.046) | 0.25 (0.59) | 0.007 |
| The baseline | 2.22 (2.31) | 3.48 (4.19) | 0.028 | 1.94 (2.16) | 2.71 (3.21) | 0.005 |

Every write of `11992e3` above 0.3 s started in the first 4 s after the preload, and spent at least half of its time before its
acknowledgement.

## Power loss

Commit `11992e3`. Three groups of three machines in different regions lost power during writes, which dropped their
unsynced data. Each of the 9 machines then restarted in its own partition with empty nodes, and reflected every write that
its group had acknowledged: 560 pushes, 313 retractions and 37 pins in all. A control group without fsync lost its pools.

## Benchmarks on one machine

`mergemesh-bench` drives real node processes through the public API, with TLS between nodes, fsync and verification on.
`spread`, `write`, `pull` and `fleet-local` end with the [history checker](../docs/internals/promises.md) and the reference fold.
[Other targets](#other-targets) lists all targets.

```sh
cargo build --release --workspace
apt-get install nginx-light nftables iproute2
python3 -m venv peers && peers/bin/pip install libtorrent
B=target/release/mergemesh-bench      # --binary PATH times another build
```

Figures are of commit `11992e3`. Unless a section says otherwise, it ran alternately with the tag `baseline` three times, on
an otherwise idle 32-core AMD EPYC virtual machine with AVX2 and no AVX-512. A cell has the median run, and the worst run in
parentheses. A run is the median of its samples. Floors and ratios come from measurements of the same run.

### `spread`

    $B spread --samples 3 --libtorrent-python peers/bin/python
    $B spread --samples 3 --libtorrent-python peers/bin/python --nodes 16 --size 200MB

One payload goes to nodes in 4 regions on 8 cores, timed from the first byte of the upload until every node holds it
verified. Merge threads are moved to other cores and left out. The floor is the sum of the CPU time to read, send, encrypt,
decrypt, hash and write each delivered byte. libtorrent 2.1.1 has 8 links for each peer, no encryption and no fsync, and its
seed has hashed the file in advance. Its settings are the fastest of 14 variants.

| Case | Measure | Target | mergemesh | Floor | libtorrent | `baseline` |
|---|---|---|---|---|---|---|
| 50 MB to 32 | Seconds | | 0.61 (0.65) | 0.39 | 1.17 (1.23) | 0.98 (0.99) |
| | Over libtorrent's | 0.5 | 0.54 (0.56) | | | |
| | CPU s/GB | | 2.91 (3.07) | 2.00 | 2.96 (2.97) | 3.78 (3.85) |
| | Over the floor | 1.2 | 1.35 (1.59) | | | |
| | Copies into a region | 1.1 | 1.002 (1.002) | 1 | | 2.6 (2.6) |
| 200 MB to 16 | Seconds | | 1.12 (1.16) | 0.71 | 1.72 (1.76) | 2.08 (2.20) |
| | Over libtorrent's | 0.5 | 0.67 (0.68) | | | |
| | CPU s/GB | | 2.66 (2.80) | 1.88 | 2.78 (2.90) | 3.57 (3.94) |
| | Over the floor | 1.2 | 1.46 (1.52) | | | |
| | Copies into a region | 1.1 | 1.002 (1.002) | 1 | | 1.6 (1.7) |

Nodes receive 1.001 times the payload, against a target of 1.05, so the byte targets hold. Both speed targets are missed.
CPU time limits the run. In [a profile](bulk-transport.md), a quarter of it is on the threads that announce and
request each chunk, which the floor omits.

### `write`

    $B write --small-writes 20000

Four nodes share one disk. The floor of a large push is the time to write and fsync three copies at once, plus one
`fdatasync`; a run has 5 such pushes. Small writes are pushes of 150 bytes and retractions, from 64 clients. Payloads above
4,062 bytes are not packed, and cost two fsyncs each.

| Measure | Target | mergemesh | Floor | `baseline` |
|---|---|---|---|---|
| Acknowledgement of 200 MB, seconds | | 0.38 (0.40) | 0.13 | 0.83 (0.88) |
| Over the floor | 1.5 | 3.0 (3.0) | | 6.6 (6.9) |
| Small writes a second | 5,000 | 6,329 (5,716) | | 1,510 (1,388) |
| CPU time of all nodes for each small write, ms | | 1.5 (1.6) | | 8.5 (8.8) |

Small writes meet their target; their [profile](small-writes.md) is flat. The large push misses its target.
In [a trace](large-writes.md) on another, busy machine, the upload took 0.13 s, and two peers held the payload
after 0.165 s and then waited for the disk.

### `pull`

    $B pull --samples 3 --nginx /usr/sbin/nginx

32 clients download a 200 MB model over plain HTTP from a server on 8 cores, and compare every byte. nginx 1.22.1 has
8 workers and `sendfile`. Time to fleet is that of a small push on 3 nodes with 8 cores each, over 9 samples. One node
serves the downloads, or derives [old versions](../docs/reference/versions.md) back to back. `baseline` cannot derive them, so it ran with
the call of `measure_during_derivations` removed from the benchmark.

| Server | GB/s | Time to fleet, idle | During downloads | During derivations |
|---|---|---|---|---|
| mergemesh | 20.8 (20.1) | 0.051 (0.058) s | 0.125 (0.133) s | 0.054 (0.059) s |
| nginx | 15.5 (15.5) | | | |
| `baseline` | 6.1 (5.3) | 0.128 (0.133) s | 0.263 (0.281) s | |

The rate is 130% (129%) of nginx's, against a target of 90%. Time to fleet should be unharmed. That holds for derivations,
and is missed for downloads, which add 0.07 s: download threads and the merge of a large model both have niceness 5, so
they share the cores. At that niceness, downloads also yield to other processes.
[The journal](model-serving.md) has the alternatives.

Downloads share up to 256 MiB of verified memory. Larger models and TLS were not measured.

### `sync`

    $B sync

This ran on a 32-core AMD EPYC virtual machine with AVX-512. Two of the product's state machines reconcile in one
process, which gives exact counts. Other bytes are all messages except membership, in both directions, less the records and
without TLS. CPU time is of both nodes. Cells are the median of three runs, and the worst in parentheses where it differs.

| Missing records | Of 50,000: other bytes | Round trips | CPU ms | Of 500,000: other bytes | Round trips | CPU ms |
|---|---|---|---|---|---|---|
| 0 | 117 | 2 | 0.0 | 117 | 2 | 0.0 |
| 1 newest | 658 | 4 | 0.5 (0.6) | 658 | 4 | 1.8 (1.9) |
| 1 scattered | 3,256 | 5 | 0.8 (1.2) | 4,298 | 6 | 3.8 (9.2) |
| 100 newest | 757 | 4 | 0.7 (1.2) | 757 | 4 | 2.6 (2.8) |
| 100 scattered | 148,977 (151,290) | 5 | 9.8 (12.5) | 241,353 (241,521) | 6 | 30.5 (36.5) |
| 10,000 newest | 12,733 | 11 | 28.8 (32.8) | 12,898 | 11 | 36.2 (37.1) |
| 10,000 scattered | 4,940,052 (4,960,567) | 43 (44) | 186.7 (190.1) | 15,755,542 (15,840,317) | 95 | 1,093.0 (1,203.2) |

Both targets hold: 200 bytes for equal sets, and 4 KB for the 100 newest records. In one run, a real node with 50,000 records
that restarted without the 100 newest exchanged 15.5 KB until it was ready, including those records, its TLS handshakes and
membership. With equal sets it exchanged 9.2 KB. The baseline was not run.

### `fleet-local`

    $B fleet-local --idle-duration 20s --load-duration 30s --partition-duration 6s

1,000 processes in 4 regions with 50,000 records, and 256 KB deltas at 50 writes a minute into a `ties` pool with 40 live
contributions, on a 32-core AMD EPYC virtual machine with AVX-512. mergemesh has the median of three runs, with the
worst in parentheses; `baseline` has both of its two runs, which lay between those. A run has 14 to 18 pushes and 7 to 11
retractions, so the maximum stands for the p99. No run violated a promise. It needs root, 35 GB of memory and 25 GB of disk.

| | Target | mergemesh | `baseline` | Floor |
|---|---|---|---|---|
| Push, p50 | | 0.28 (1.98) s | 7.96, 6.21 s | 0.017 s |
| Push, maximum | 2 s | 0.78 (3.18) s | 11.9, 7.89 s | 0.033 s |
| Retraction, p50 | | 0.13 (0.85) s | 7.78, 5.35 s | 0.004 s |
| Retraction, maximum | 2 s | 0.37 (1.22) s | 9.72, 7.69 s | 0.004 s |
| Heal after a partition of two regions from the others | 10 s | 1.0 (3.7) s | 3.4, 3.0 s | 0.041 s |
| Idle private memory, median node | 40 MB | 24.4 (24.5) MB | 31.1, 31.5 MB | |
| The largest node | 40 MB | 34.5 (38.6) MB | 101, 97 MB | |
| Idle CPU of one core, median node | 0.2% | 0.12% (0.14%) | 0.12%, 0.16% | |
| The busiest node | 0.2% | 0.23% (0.26%) | 0.16%, 0.21% | |
| Idle traffic sent, median node | 2 KB/s | 0.45 (0.45) KB/s | 0.49, 0.48 KB/s | |
| The busiest node | 2 KB/s | 1.30 (1.43) KB/s | 0.59, 0.58 KB/s | |
| Preload and join | | 48 (52) s | 96, 76 s | |

- One run missed the 2 s for pushes, and its cause was not isolated. A fourth run, under `perf`, had a p50 of 0.30 s and a
  maximum of 1.03 s. Its cores were 82% idle while up to 706 threads waited for I/O, so the one shared disk is the likely limit.
- The busiest idle node misses the CPU target, and uses more than in `baseline`. Links are uneven: nodes hold 38 to 82 file
  descriptors, against at most 43 in `baseline`, and idle CPU time follows that count (correlation 0.84 over 1,000 nodes).

## Merge benchmarks

```sh
cargo build --release --workspace
micromamba create -y -p ./peer -c conda-forge python=3.12 pytorch-cpu pip
peer/bin/pip install --requirement python/benchmarks/requirements.txt
B=target/release/mergemesh-bench      # --binary PATH times another build; one of merge spec 1 needs --spec-version 1
```

Figures are of commit `11992e3` unless a section names another, and [Other targets](#other-targets) lists all targets. They use merge spec 1, whose
default mask is `auto`. **Baseline** is the tag `baseline`,
which merges the whole set for every version. Unless a section says otherwise, the two ran alternately three times, on an
otherwise idle 32-core AMD EPYC virtual machine with AVX2 and no AVX-512. One of its cores reads memory at 22 GB/s and the
page cache at 15 GB/s, and hashes 4.3 GB/s. A cell has the median run, and the worst run in parentheses. A run is the median
of its samples. Floors and ratios come from measurements of the same run.

Deltas have 200 uneven F32 tensors from a new seed each run, and the density is 0.2. Sets of up to `--max-reference-size`
are checked against the reference fold, and larger ones against a direct merge without accumulators.

### `storm`

Three nodes with one merge thread hold one pool for each strategy, and each pool takes 50 writes a minute. Cells are
milliseconds from the request until all three nodes publish, with 6 samples in each run. The floor is five messages, the
payload's and the record's fsync, and the memory traffic and hashing of the merge.

#### 256 KB deltas

    $B storm --live-counts 100,1000 --write-count 12 --max-reference-size 30MB

| Live | Strategy | Push | Floor | Baseline | Retraction | Floor | Baseline |
|---|---|---|---|---|---|---|---|
| 100 | `average` | 8.5 (8.7) | 2.7 | 44 (44) | 2.9 (2.9) | 0.9 | 38 (40) |
| 100 | `task_arithmetic` | 8.0 (8.1) | 2.7 | 43 (44) | 2.9 (2.9) | 0.9 | 38 (42) |
| 100 | `ties` | 8.3 (9.1) | 2.8 | 90 (91) | 2.8 (3.0) | 1.0 | 84 (84) |
| 100 | `dare_linear` | 8.5 (8.7) | 2.8 | 57 (57) | 3.3 (3.5) | 1.1 | 53 (53) |
| 100 | `dare_ties` | 8.7 (9.2) | 3.0 | 61 (62) | 3.7 (3.7) | 1.2 | 57 (61) |
| 1,000 | `average` | 7.9 (8.7) | 2.7 | 2,409 (2,582) | 3.4 (3.4) | 1.0 | 2,410 (2,582) |
| 1,000 | `task_arithmetic` | 8.5 (9.1) | 2.7 | 2,583 (2,824) | 3.0 (3.2) | 1.0 | 2,507 (2,712) |
| 1,000 | `ties` | 9.2 (9.4) | 2.8 | 3,226 (3,709) | 3.5 (3.7) | 1.0 | 3,847 (4,197) |
| 1,000 | `dare_linear` | 8.5 (9.3) | 2.8 | 1,824 (2,019) | 3.7 (3.9) | 1.1 | 2,376 (2,524) |
| 1,000 | `dare_ties` | 9.0 (9.2) | 3.0 | 1,581 (1,792) | 4.2 (4.2) | 1.2 | 2,312 (2,560) |

The slowest single push took 12.3 ms, and the slowest retraction 5.5 ms. The baseline's pools share one thread, so at
1,000 live they also queue. After a kill, a node serves all five pools in 0.17 (0.23) s and reads no delta; the baseline
takes 2.22 (2.57) s.

The target of 1.5 times the floor is missed: a push takes 2.7 to 3.3 times its floor, and a retraction 2.8 to 3.6 times.
The merge is 0.9 to 2.1 ms of a write. [A trace](write-latency.md) spreads the rest over cold caches and
thread wakeups of 0.1 to 0.3 ms each: a dozen for a retraction, and twice that for a push.

#### 25,000 live

    $B storm --live-counts 100,25000 --write-count 12 --max-reference-size 1

This ran on a 32-core AMD EPYC virtual machine with AVX-512; deltas have 256 KB. A cell has the median milliseconds
of each of two runs of 6 samples, and the worst sample in parentheses. The baseline was not run at this size.

| Strategy | Write | 100 live | Floor | 25,000 live | Floor | Ratio |
|---|---|---|---|---|---|---|
| `average` | Push | 7.9, 7.9 (9.7) | 3.0, 4.2 | 9.2, 9.1 (11.0) | 3.1, 4.4 | 1.17, 1.16 |
| `average` | Retraction | 2.8, 2.8 (3.3) | 1.3, 1.8 | 3.8, 4.2 (4.6) | 1.4, 2.0 | 1.40, 1.51 |
| `task_arithmetic` | Push | 7.3, 7.3 (8.6) | 3.0, 4.2 | 9.1, 9.6 (10.9) | 3.1, 4.4 | 1.25, 1.31 |
| `task_arithmetic` | Retraction | 2.7, 3.0 (3.3) | 1.3, 1.8 | 3.8, 3.9 (4.5) | 1.4, 2.0 | 1.39, 1.31 |
| `ties` | Push | 7.7, 7.4 (9.6) | 3.0, 4.3 | 9.3, 9.8 (11.3) | 3.1, 4.5 | 1.22, 1.32 |
| `ties` | Retraction | 3.1, 2.7 (3.4) | 1.3, 1.9 | 4.3, 4.0 (5.4) | 1.4, 2.0 | 1.41, 1.49 |
| `dare_linear` | Push | 8.4, 7.6 (11.1) | 3.0, 4.4 | 9.1, 9.7 (10.4) | 3.2, 4.5 | 1.08, 1.28 |
| `dare_linear` | Retraction | 3.5, 3.5 (4.6) | 1.4, 1.9 | 4.6, 4.9 (5.5) | 1.5, 2.1 | 1.32, 1.42 |
| `dare_ties` | Push | 7.5, 7.9 (8.8) | 3.2, 4.5 | 9.4, 10.6 (11.6) | 3.3, 4.7 | 1.24, 1.34 |
| `dare_ties` | Retraction | 4.0, 3.8 (5.2) | 1.5, 2.1 | 4.3, 4.9 (8.2) | 1.6, 2.3 | 1.08, 1.31 |

Every case meets the target of 1.5 times plus one hash of the manifest (0.13 to 0.18 ms); the ratio of 1.51 needs that
allowance. After a kill, a node serves all five pools in 1.06 and 1.25 s and reads no delta.

One write misses its target of 1.5 times the floor: at 25,000 live a push takes 2.1 to 3.0 times its floor, and a retraction
1.9 to 3.0 times. The merge is 1.0 to 2.1 ms of that. [A trace](write-latency.md) spreads the rest over thread
wakeups and cold caches.

#### 1,000 live of 10 MB

    $B storm --strategies average,ties,dare_linear --delta-size 10MB --live-counts 1000 --write-count 12

| Strategy | Push | Floor | Its merge | Floor | Retraction | Floor | Its merge | Floor |
|---|---|---|---|---|---|---|---|---|
| `average` | 57 (105) | 21 | 16 (17) | 8.0 | 16 (20) | 6.5 | 14 (16) | 5.6 |
| `ties` | 88 (104) | 23 | 24 (25) | 9.9 | 26 (40) | 8.4 | 21 (21) | 7.6 |
| `dare_linear` | 82 (106) | 25 | 29 (30) | 11.9 | 31 (34) | 10.4 | 27 (29) | 9.5 |
| Baseline, `ties` alone | 30,907 (31,256) | | | | 29,707 (30,055) | | | |

The slowest single push took 156 ms, and the slowest retraction 72 ms. After a kill, a node serves the three pools in
0.65 (0.72) s and reads no delta; the baseline takes 22.1 (25.4) s for its one pool.

The target is missed here too: a push takes 2.9 to 4.2 times its floor, and a retraction 2.5 to 3.2 times. A retraction is
mostly its merge, whose floor counts no arithmetic; [the journal](merge-engine.md#what-limits-it-now) has its
profile. A push spends 41 to 64 ms outside the merge, against 13 ms in the floor. In a trace on tmpfs, the upload
ended after 12 ms and the last node held the payload after 31 ms, so most of it is the exchange of chunks.

### One update

    $B update --strategies average,ties,dare_linear,dare_ties --live-counts 79,81 --rounds 7

The engine alone, on one thread with cold CPU caches and 10 MB deltas, in milliseconds. The baseline has no incremental update.

| Strategy | Live | Addition | Floor | Retraction | Floor | First build |
|---|---|---|---|---|---|---|
| `average` | 81 | 11.7 (11.9) | 8.0 | 8.3 (8.4) | 5.7 | 439 (440) |
| `ties` | 81 | 15.7 (15.9) | 10.1 | 10.9 (10.9) | 7.7 | 672 (724) |
| `dare_linear`, redrawn | 79 | 193 (207) | | 187 (204) | | 453 (621) |
| `dare_linear`, rotating | 81 | 22.2 (22.3) | 12.1 | 18.8 (18.8) | 9.8 | 737 (746) |
| `dare_ties`, redrawn | 79 | 238 (241) | | 231 (232) | | 537 (597) |
| `dare_ties`, rotating | 81 | 30.5 (30.8) | 17.3 | 26.7 (27.1) | 14.9 | 977 (983) |

A redrawn addition reads all 80 deltas, at 4.1 GB/s for `dare_linear` and 3.4 GB/s for `dare_ties`. Those rates set
[the limit of `redraw`](../docs/internals/merge-engine.md#where-redraw-stops-keeping-the-60-s-promise).

### One replacement in a 1 GB model

    $B replace --live-count 20

The engine alone at `f9a5c8e`, on 8 threads of an idle AMD EPYC with AVX2: `ties` on a BF16 model, encoded adapters and checkpoints with the
thresholds of their verification, and 7.9 GB of accumulators. The figures are CPU seconds, as the median of three runs. The floor decodes each changed
delta once, streams the sums, and hashes and writes the model.

| Delta | Replacement | Floor | Retraction | Floor |
|---|---|---|---|---|
| Adapter | 4.5 | 2.0 | 3.5 | 1.5 |
| Checkpoint | 5.3 | 2.9 | 3.6 | 1.9 |

### `merge`

    $B merge --strategies average,ties,dare_linear --peer-python peer/bin/python      # the baseline: --command-only

GB/s of deltas for 32 x 50 MB in the page cache, with 3 samples in each run. **Command** is `mergemesh merge` from start to
exit, with hashing and the output's fsync. **First** is a new engine without BLAKE3 on its inputs: it validates, checksums
and trims them, then merges. **Indexed** is the same merge once that scan is known, which is a node's state for verified
payloads. For mergekit 0.1.5, the command is `mergekit-pytorch`, and the function merges tensors that are in memory. With
8 threads, mergekit ran once.

| Threads | Strategy | Command | Baseline | mergekit command | First | Indexed | mergekit function |
|---|---|---|---|---|---|---|---|
| 1 | `average` | 1.79 (1.71) | 0.93 (0.90) | 0.239 (0.196) | 3.69 (3.18) | 6.17 (5.69) | 8.24 (8.08) |
| 1 | `ties` | 1.21 (1.14) | 0.44 (0.44) | 0.031 (0.030) | 1.79 (1.79) | 3.04 (3.00) | 0.034 (0.033) |
| 1 | `dare_linear` | 1.43 (1.40) | 0.62 (0.62) | 0.136 (0.112) | 2.74 (2.48) | 3.91 (3.72) | 0.302 (0.295) |
| 8 | `average` | 8.09 (7.70) | 3.98 (3.90) | 0.215 | 19.3 (18.6) | 35.1 (34.2) | 10.1 |
| 8 | `ties` | 6.00 (5.82) | 2.23 (2.05) | 0.033 | 10.1 (10.0) | 18.6 (17.9) | 0.038 |
| 8 | `dare_linear` | 7.89 (7.55) | 3.17 (2.95) | 0.128 | 16.1 (15.6) | 24.4 (24.4) | 0.307 |

The floor is one read from memory: 22 GB/s on one thread and 68 GB/s on eight. The targets are for verified inputs, so they
apply to **indexed**, except that `ties` uses **first** so that its trims count.

- Against mergekit's function on one thread, `ties` is 54 (53) times as fast, with a target of 40. `dare_linear` is 13 (12)
  times as fast, with a target of 10, and 9.3 times for its first merge.
- `average` reaches 0.74 (0.70) of mergekit's rate and misses its target of 2. mergekit adds tensors in memory without
  checks. The engine copies each delta out of the page cache and checks its checksum, which in
  [a profile](merge-engine.md#what-limits-it-now) runs at 12.7 GB/s before any sum.
- Eight threads reach 72% (71%) of linear scaling for `average`, 70% (69%) for `ties` and 82% (73%) for `dare_linear`, with a
  target of 70%. The whole command reaches 56 to 66%.

### `large`

Three nodes, each with 8 merge threads and 1 GB of address space, take two `ties` pushes and a retraction. Deltas are F32 and the base is
BF16. With two live deltas the merge is direct, so this does not time accumulators on disk. Cells are seconds until all nodes publish. The
floor is the time to write and fsync three copies of a delta at once.

#### 4 GB

    $B large --delta-sizes 4GB --scratch-directory DIRECTORY    # needs 48 GB there

Commit `6ee5ac9` with trace lines, on an otherwise idle 32-core AMD EPYC virtual machine with AVX2 and ext4. Each row is one run, in seconds.

| The two pushes | Until acknowledged | Floor | Retraction | Peak MB resident | Mapped |
|---|---|---|---|---|---|
| 6.1, 7.1 | 4.9, 5.7 | 2.3 | 0.84 | 74 | 315 |
| 12.7, 19.8 | 11.6, 18.2 | 2.4 | 0.80 | 75 | 318 |
| 6.5, 6.1 | 5.2, 4.8 | 2.5 | 0.80 | 75 | 317 |

The memory target holds. **The target of 2 times the floor is missed**: the median push takes 6.8 s, which is 2.8 times the floor. In the second
run the disk slowed to 0.45 GB/s after its probe. Release `e6447fa` took a median of 11.6 s on another machine of this kind.
[The journal](upload-connections.md#large) has the stages.

#### 1 and 2 GB

    $B large --delta-sizes 1GB,2GB

This is commit `11992e3`, on a 32-core AMD EPYC virtual machine with AVX-512. A cell has the median of two runs' samples, and the worst in
parentheses. The disk probe varied fourfold and often exceeded the product's time, so it is no usable floor here.

| Storage | Delta | Push | Until acknowledged | Floor, each run | Retraction | Peak MB resident | Mapped |
|---|---|---|---|---|---|---|---|
| Disk | 1 GB, baseline | 5.7 (6.5) | 3.4 (3.8) | 4.9, 1.2 | 2.0 (2.3) | 255 | 510 |
| Disk | 1 GB | 1.8 (1.9) | 1.5 (1.6) | 1.4, 4.9 | 0.16 (0.16) | 98 | 319 |
| Disk | 2 GB | 3.2 (3.5) | 2.6 (2.9) | 4.2, 7.2 | 0.28 (0.30) | 104 | 325 |
| tmpfs | 1 GB | 3.9 (4.4) | 3.2 (3.6) | 0.7, 0.8 | 0.44 (0.46) | 91 | 315 |
| tmpfs | 2 GB | 6.3 (7.7) | 5.0 (6.5) | 1.5, 1.5 | 0.76 (0.76) | 101 | 315 |

## curl, the command line and Python

A push or a pull through the command line or the Python package takes 0.58 to 0.95 times as long as the same
request with `curl`, in the median of three invocations. The target is at most 1.2. One invocation missed it:
the command line's 200 MB push took 1.42 times as long, against 0.88 and 0.93 in the other two. curl's own
pushes took up to 547 ms in that invocation; the cause was not isolated.

```sh
cargo build --release -p mergemesh-cli
pip install blake3 httpx numpy safetensors
scripts/benchmark_interfaces.py --runs 5
```

In each invocation the interfaces take turns for 5 runs, each run with 200 new random tensors of uneven size.
A time is the median of the three medians in milliseconds, with the worst of all 15 runs in parentheses. A ratio
is an invocation's median over curl's: the median invocation, with the worst in parentheses.

| Transfer | Size | curl | Command line | Ratio | Python | Ratio |
|---|---|---|---|---|---|---|
| Push | 10 MB | 61.1 (78.8) | 51.9 (73.0) | 0.95 (0.97) | 54.6 (73.2) | 0.89 (1.01) |
| Pull | 10 MB | 36.8 (40.2) | 25.5 (35.3) | 0.68 (0.84) | 26.5 (36.2) | 0.70 (0.84) |
| Push | 200 MB | 330.5 (547.0) | 332.4 (562.1) | 0.93 (1.42) | 304.8 (400.5) | 0.93 (1.13) |
| Pull | 200 MB | 322.5 (377.7) | 181.1 (265.0) | 0.58 (0.61) | 190.0 (289.3) | 0.59 (0.64) |

The figures are of commit `11992e3`, on a 32-core AMD EPYC virtual machine with AVX-512, ext4 and curl 7.88.1.
The 3 nodes and the client share it and its disk, and the client uses plain HTTP on loopback.

- A push ends with its acknowledgement, so it includes 3 durable copies. Its input is a file.
- curl only writes the pulled file to the page cache. The other two also verify its hash and sync it to the
  disk, so on a disk that is slower than the network they take longer than curl.
- The times of curl and the command line include starting the process. Python's include starting the
  bundled binary, but not the interpreter or the import.

## Simulated figures

**Every time and byte count here is simulated**, from one run with seed 0. The simulator runs the production state
machine in 4 regions with round trips of 40 to 200 ms, 0.5 ms within a region, and links of 35 to 120 MB/s per node.

The model leaves out CPU time, TCP slow start and packet loss, TCP and IP headers, any limit on the rate
between regions, and the kernel's limits on sockets and neighbor tables. Disks and merges are delays.
The times are therefore lower than those of [real nodes](#1000-machines).

The figures are of commit `48dcd10`, unless marked. Those of the non-transitive partition are of `aa7473e`.

    cargo build --release -p mergemesh-sim
    alias sim=target/release/mergemesh-sim

### Time to fleet

    sim fleet --nodes N --pushes 3 --segment-size 256KiB

The fleet starts with a complete directory. Three 10 MB deltas are pushed, then retracted. One delta takes
0.29 s through the slowest downlink.

| Nodes | 100 | 1,000 | 10,000 |
|---|---|---|---|
| Push, median / maximum | 0.71 / 0.82 s | 0.66 / 0.66 s | 0.67 / 0.79 s |
| Retraction, median / maximum | 0.28 / 0.28 s | 0.28 / 0.28 s | 0.18 / 0.20 s |
| Payload received per node, and per region | 1.00x | 1.00x | 1.00x |
| Payload sent by the busiest node | 1.9x | 2.1x | 2.4x |
| Control bytes per node and push | 15 KB | 16 KB | 15 KB |

The run with 10,000 nodes takes 5 minutes of one core.

### Membership

    sim control-plane --nodes N --records 0 --max-stall 0s --partition-time 60s

Three nodes run, and all others start at once, empty, with one seed. Then the fleet idles, and the 4 regions are
partitioned under 50 small writes a minute. Bytes are control bytes that a node sends. Times have a resolution of 0.5 s,
and the counts of a join or a heal include 8 s after its end.

| Nodes | 1,000 | 3,000 | 10,000 |
|---|---|---|---|
| Join time | 4.5 s | 4.5 s | 4.5 s |
| Join bytes: median node / seed / fleet | 0.43 / 6.2 / 437 MB | 1.3 / 19 / 3,878 MB | 4.4 / 68 / 45,635 MB |
| Most links in the join: median node / any node | 20 / 106 | 22 / 110 | 23 / 116 |
| Distinct peers dialed in the join: median / maximum | 13 / 19 | 15 / 23 | 18 / 29 |
| Idle bytes per second, median node | 370 | 370 | 370 |
| Idle links: median / maximum | 10 / 20 | 10 / 27 | 10 / 29 |
| Partition bytes, median node | 242 KB | 652 KB | 2.2 MB* |
| Distinct peers dialed in the partition: median / maximum | 32 / 41 | 37 / 50 | 41 / 55* |
| Start of the last write that waited for another region | 2.4 s | 5.7 s | 5.2 s* |
| Heal time | 2 s | 2 s | 3.5 s* |
| Heal bytes: median node / busiest | 0.49 / 3.8 MB | 1.4 / 12 MB | 4.5 / 34 MB* |

\* With `--skip-join`, at commit `f02f2eb`.

The cost of simulating a join, a partition or a heal grows with the square of the node count. The join of 10,000 nodes
takes 12 minutes of one core and about 9 GB.

| Other conditions, with 1,000 nodes | Result |
|---|---|
| `--first-packet-delay 4s` | The join takes 10.5 s, and the median node dials 21 distinct peers. |
| Half of the nodes stall repeatedly for up to 5 s, for a minute | No member leaves the overlay. |
| The same with `--max-stall 7s --first-packet-delay 4s` | At most 3 members are out of a sampled node's overlay at once. |
| `--bridged-time 480s`: a non-transitive partition | The median node sends 21 directory messages and 6.4 KB a second in the first half, and 5 and 0.5 KB in the second. |

### Anti-entropy

    sim control-plane --nodes N --records 50000

The three running nodes hold the records, and the partition lasts 90 s. One copy of the records is 4 MB.

| Nodes | 100 | 1,000 |
|---|---|---|
| Join time | 10.5 s | 13 s |
| Join bytes: median node / seed | 0.10 / 32 MB | 0.86 / 41 MB |
| Idle bytes per second, median node | 370 | 370 |
| Heal time | 2 s | 1.5 s |
| Heal bytes: median node / busiest | 0.10 / 0.22 MB | 0.44 / 3.5 MB |
| Sync sessions in the heal, whole fleet | 123 | 135 |

### What limits the design at 10,000 nodes

Time to fleet, links and idle traffic barely change from 100 to 10,000 nodes. The limits are in fleet-wide changes of
membership:

- **Floods.** Every node receives every directory change on most of its links. A mass join or a heal makes each node send
  about 8 copies of the directory, so the fleet's total grows with the square of its size: 46 GB for a join of 10,000.
  The simulated addresses are short, and the CPU time to decode them is not modelled.
- **One seed.** Every joining node makes at least two TLS handshakes with it, at about 0.14 ms of CPU each, and most are
  rejected with a sample of members. It accepts 256 handshakes at once, which the model ignores. Several seeds share that load.
- **The directory.** Every node holds all members, and saves the whole list up to every 5 s while it changes.
- **Payload bytes.** Every node downloads and merges every delta. More nodes add no write capacity.
