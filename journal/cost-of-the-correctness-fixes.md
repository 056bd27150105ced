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
