# Cost of the correctness fixes

Each commit ran its own release build and harness, three times alternately, without a warm-up, on an idle 32-core AMD EPYC virtual machine.
No run had a violation. Times are in seconds.

## `mixed-local`

`1060378` against `cee5befa`. Pairs 1 to 3 had the seeds 9184401 to 9184403.

    mergemesh-harness run --nodes 24 --regions 4 --delta-size 50MB --live-count 12 --writes-per-minute 30 --duration 60s --seed SEED

The times run until 99% of the nodes, here all 24, serve a write. A run has 30 writes. The synced write rate is the harness's probe of the disk.

| Pair | Commit | Push p50 / maximum | Retraction p50 / maximum | CPU for each write and node, median | Synced write GB/s |
|---|---|---|---|---|---|
| 1 | `1060378` | 0.79 / 4.43 | 0.31 / 1.00 | 0.53 | 2.02 |
| 1 | `cee5befa` | 1.52 / 6.62 | 0.58 / 2.95 | 0.45 | 1.58 |
| 2 | `1060378` | 1.08 / 8.73 | 0.32 / 1.17 | 0.44 | 1.72 |
| 2 | `cee5befa` | 1.46 / 4.75 | 0.59 / 2.40 | 0.47 | 1.65 |
| 3 | `1060378` | 0.72 / 1.82 | 0.27 / 1.83 | 0.42 | 1.70 |
| 3 | `cee5befa` | 0.84 / 1.47 | 0.25 / 0.64 | 0.43 | 1.81 |

The median push took 17 to 94% longer, and the median retraction from 8% less to 89% longer. The maxima and the CPU time show no consistent change.

## `fleet-local`

`1060378` against `83ade6d6`, with 1,000 nodes and 50,000 records.

    mergemesh-bench fleet-local --idle-duration 10s --load-duration 30s --partition-duration 6s

| Pair | Commit | Preload and join | Push p50 / maximum | Retraction p50 / maximum | Heal | Idle MB, median | Machine CPU |
|---|---|---|---|---|---|---|---|
| 1 | `1060378` | 110.8 | 0.30 / 0.77 | 0.15 / 0.54 | 1.00 | 23.2 | 1,889 |
| 1 | `83ade6d6` | 150.8 | 0.38 / 2.01 | 0.23 / 1.16 | 1.22 | 28.2 | 2,985 |
| 2 | `1060378` | 125.3 | 0.33 / 0.62 | 0.15 / 0.25 | 0.90 | 23.3 | 1,912 |
| 2 | `83ade6d6` | 147.6 | 0.74 / 2.69 | 0.47 / 1.80 | 1.39 | 28.5 | 2,978 |
| 3 | `1060378` | 106.6 | 0.28 / 0.98 | 0.21 / 0.55 | 0.82 | 23.3 | 1,785 |
| 3 | `83ade6d6` | 146.3 | 0.52 / 1.68 | 0.31 / 1.42 | 3.97 | 28.1 | 2,855 |

- The fixes make the join 33% slower and the median write about 1.7 to 2 times slower, and the whole run takes 58% more CPU time. The cost was not
  attributed to single fixes. All nodes share one disk, so each added fsync counts 1,000 times.
- An idle node has 15 threads instead of 4. Its CPU time rose from 0.11 to 0.13% of a core, and its traffic stayed at 0.48 KB/s.
- One earlier run of `2c1a6f82`, with a partition of 20 s, had a push and a retraction of 15 s. That did not recur.

## `fleet-local` after the fixes of release 3e43869e

The same command and method, with `3e43869e` against `0ddad2ff`. Each run drew its own seed, and has 25 writes. All six exited with 0.

| Pair | Commit | Preload and join | Push p50 / maximum | Retraction p50 / maximum | Heal | Idle MB, median | Machine CPU | Wait for the host's CPUs |
|---|---|---|---|---|---|---|---|---|
| 1 | `3e43869e` | 160.5 | 1.00 / 1.61 | 0.22 / 1.08 | 1.12 | 23.7 | 3,363 | 7 |
| 1 | `0ddad2ff` | 178.9 | 0.40 / 1.47 | 0.28 / 1.47 | 1.29 | 25.4 | 3,816 | 44 |
| 2 | `3e43869e` | 165.1 | 0.64 / 2.56 | 0.23 / 1.43 | 1.19 | 23.9 | 3,412 | 31 |
| 2 | `0ddad2ff` | 183.3 | 2.31 / 3.37 | 2.25 / 3.09 | 1.24 | 25.2 | 4,070 | 37 |
| 3 | `3e43869e` | 159.1 | 0.41 / 0.84 | 0.36 / 1.27 | 1.19 | 23.8 | 3,163 | 16 |
| 3 | `0ddad2ff` | 216.9 | 0.85 / 3.57 | 0.28 / 3.13 | 1.03 | 29.2 | 5,018 | 104 |

The fixes make the join 11 to 36% slower, and the whole run takes 13 to 59% more CPU time. The slowest push is slower in two of three pairs, and the slowest retraction in all three.
The heal is unchanged. The cost was not attributed to single fixes.

## `train-local` after the reservations

`3e43869e` against `a3df5d79`, with the harness of `a3df5d79` for both. Pairs 1 to 3 had the seeds 94302079, 94309998 and 94317917, and `3e43869e` ran first in each.
[The benchmarks](../docs/benchmarks.md#the-training-load) have the command, time to fleet and the targets. The figures of `5c9819e7` that they replace are in [the earlier comparison](train-local-with-slow-members.md#free-disks-without-and-with-slow-members).
All 12 runs acknowledged and served their 18 writes. Only the three runs of `a3df5d79` without slow members computed the reference fold.

A stage is its mean on the slowest node, for checkpoints; for adapters.

| Slow members | Pair | Commit | Acknowledgement p50 / maximum | `commit` | `queue` | `merge` | Slowest retraction | CPU for a write, median node | Synced write GB/s | Wait for the host's CPUs |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 1 | `3e43869e` | 2.1 / 5.1 | 0.73; 1.55 | 0.33; 0.43 | 0.86; 1.30 | 2.5 | 0.81 | 2.73 | 2 |
| 0 | 1 | `a3df5d79` | 2.3 / 6.5 | 1.13; 1.58 | 0.47; 0.52 | 1.08; 1.86 | 3.0 | 0.87 | 2.42 | 1 |
| 0 | 2 | `3e43869e` | 2.6 / 8.4 | 1.95; 1.42 | 0.03; 0.00 | 0.78; 1.25 | 2.1 | 0.91 | 1.86 | 1 |
| 0 | 2 | `a3df5d79` | 2.8 / 10.4 | 2.24; 1.40 | 0.27; 0.00 | 0.87; 2.00 | 2.2 | 0.92 | 1.40 | 12 |
| 0 | 3 | `3e43869e` | 1.6 / 6.0 | 1.12; 0.99 | 0.00; 0.39 | 0.69; 1.06 | 1.9 | 0.79 | 1.74 | 7 |
| 0 | 3 | `a3df5d79` | 1.8 / 7.2 | 1.45; 1.24 | 0.15; 0.62 | 0.59; 1.12 | 2.3 | 0.85 | 1.42 | 11 |
| 2 | 1 | `3e43869e` | 2.1 / 11.5 | 1.07; 2.55 | 0.64; 0.82 | 2.13; 2.01 | 4.4 | 0.89 | 1.55 | 6 |
| 2 | 1 | `a3df5d79` | 1.9 / 10.8 | 1.30; 2.40 | 1.36; 1.57 | 2.40; 2.55 | 5.6 | 0.91 | 1.70 | 14 |
| 2 | 2 | `3e43869e` | 2.9 / 14.2 | 3.83; 1.71 | 0.30; 0.00 | 1.58; 2.32 | 2.2 | 0.98 | 1.74 | 5 |
| 2 | 2 | `a3df5d79` | 3.1 / 11.6 | 3.57; 1.56 | 0.21; 0.29 | 1.43; 2.38 | 4.3 | 0.96 | 1.67 | 2 |
| 2 | 3 | `3e43869e` | 1.8 / 6.1 | 1.42; 1.16 | 0.39; 0.18 | 1.84; 1.75 | 4.5 | 0.84 | 1.75 | 2 |
| 2 | 3 | `a3df5d79` | 1.9 / 6.3 | 1.73; 1.05 | 0.28; 0.56 | 1.52; 1.37 | 3.6 | 0.81 | 1.64 | 2 |

- **Without slow members, `a3df5d79` has the slower maximum in every pair,** by 5, 24 and 22%. The median changes by +15, -1 and +24%. It meets the limit with one seed, and `3e43869e` with two.
  The median acknowledgement takes 0.2 s longer, a checkpoint's `commit` 0.3 to 0.4 s, and a write 1 to 8% more CPU time. Clients send the same bytes, 1.23 to 1.29 times the entropy.
- **With slow members, the builds differ in both directions.** The median changes by +27, +28 and -8%, and the maximum by +13, -20 and +13%.
- **The cost was not attributed to single fixes.** `5c9819e7` showed no consistent difference from `3e43869e`, with other seeds. Since then a slot push with a head, as every push of this load is, takes a [reservation](../docs/internals/gossip.md#conditional-writes).
  That may lengthen `commit`, but does not directly explain the longer `queue` and `merge`. No build without it was measured.
  The machine may explain a part: in the pairs without slow members, the disk's probe was 11 to 25% slower in the run of `a3df5d79`.
