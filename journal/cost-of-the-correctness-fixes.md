# Cost of the correctness fixes

`1060378` (before) against `b57ff09e` (after). The measurement is incomplete: **the heal time of `b57ff09e` at 1,000 nodes
was not measured**. The last section has one run of a later commit.

## Method

Release builds, each with its own harness, alternated three times without a warm-up on an otherwise idle 32-core AMD EPYC
virtual machine on a shared host. Each run executed both commands, with a timeout of 125 s for the first and 295 s for both.
Pairs 1 to 3 gave the first command the seeds 9074301 to 9074303. The second chooses a random seed.

    mergemesh-harness run --nodes 24 --regions 4 --delta-size 50MB --live-count 12 --writes-per-minute 30 \
        --duration 60s --seed SEED --json report.json
    mergemesh-bench fleet-local --nodes 1000 --history-records 50000 \
        --idle-duration 10s --load-duration 30s --partition-duration 6s

## `mixed-local`

Times to fleet in seconds. Each completed run had 16 pushes and 14 retractions, so the p99 is the maximum. CPU time is the
sum over the nodes during the load. The synced write rate is the harness's probe of the disk.

| Pair | Commit | Push p50 | Maximum | Retraction p50 | Maximum | CPU s | Synced write GB/s | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | `1060378` | 0.861 | 2.680 | 0.300 | 0.889 | 300 | 2.53 | 0 violations |
| 1 | `b57ff09e` | 1.307 | 2.099 | 0.247 | 1.511 | 280 | 1.65 | 0 violations |
| 2 | `1060378` | 0.604 | 5.342 | 0.247 | 1.370 | 322 | 2.43 | 0 violations |
| 2 | `b57ff09e` | 1.309 | 8.748 | 0.256 | 2.473 | 296 | 1.47 | 0 violations |
| 3 | `1060378` | | | | | | | Timeout, no verdict |
| 3 | `b57ff09e` | | | | | | | `No space left on device`, no verdict |

In both completed pairs, `b57ff09e` had a higher push p50 and retraction maximum, and 7 to 8% less CPU time. Its disk probe
was also 35 to 40% slower, so these pairs do not attribute the latency to the fixes.

## `fleet-local`

`1060378` against `83ade6d6`, with 1,000 nodes and 50,000 records. Each commit ran its own release build of this command, three times
alternately, on an idle 32-core AMD EPYC virtual machine. No run had a violation. Times are in seconds.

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
