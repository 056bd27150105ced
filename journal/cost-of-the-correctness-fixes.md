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

The last column is the whole machine's CPU time for both commands.

| Pair | Commit | Preload and join, s | Heal, s | Result | Machine CPU s |
|---|---|---|---|---|---|
| 1 | `1060378` | 110.2 | 0.891 | 0 violations, finished in 200 s | 2,435 |
| 1 | `b57ff09e` | 147.3 | | Timeout at 207 s | 3,370 |
| 2 | `1060378` | 111.5 | 0.933 | 0 violations, finished in 201 s | 2,320 |
| 2 | `b57ff09e` | 136.0 | | Timeout at 207 s | 3,336 |
| 3 | `1060378` | 117.3 | | Timeout at 168 s | 2,181 |
| 3 | `b57ff09e` | | | Timeout with no output, after the disk had filled | 5,363 |

- In pairs 1 and 2, preload and join took 34% and 22% longer with `b57ff09e`, and the machine used 38% and 44% more CPU
  time, although those runs did not finish. The cause was not investigated.
- The timeout was too short, and is no evidence of a slow heal: `1060378` needed 90 s after the join, and `b57ff09e` had 60
  and 70 s left. A repetition should allow at least 400 s for this command.
- The disk probably filled with the data directories of terminated runs, whose removal had a timeout of 10 s. That was not
  confirmed. Pair 3 is unsuitable for comparison.

## One run of `2c1a6f82`

On another idle 32-core machine, `mergemesh-bench fleet-local --idle-duration 10s --load-duration 30s` healed 1,000 nodes with 50,000 records in 3.4 s.
Preload and join took 165 s. The p50 and maximum were 1.0 and 15.4 s for 14 pushes, and 0.76 and 14.6 s for 11 retractions. The cause of those maxima was not investigated.
