# The training load

## Problem

The `lab` benchmarks push a few unrelated checkpoints a minute, and their local form has no link limit and no delay. The customer's load is forty
runs that keep pushing successive checkpoints, in bursts. Deciding between designs for it needs a benchmark that runs on one machine in minutes.
[The harness's manual](../testing/harness/README.md#training-runs) has the method.

## `d9e2014f` on `train-local`

Five-minute loads of 60 writes, on otherwise idle 32-core AMD EPYC virtual machines. No run violated a promise, and each final model equals the
reference fold. Times are p50 / maximum in seconds. The first run had the first form of the load, whose bursts could coincide.

| Harness; seed | `169e260d`; 1792334525 | `f04c54ca`; 3711532369 | `a1d53623`; 3910156021 |
|---|---|---|---|
| Time to fleet | 22.2 / 52.6 | 17.9 / 34.7 | 11.7 / 28.6 |
| Floor | 0.65 / 6.1 | 0.89 / 3.1 | 0.88 / 2.6 |
| Retractions | 2.4 / 11.0 | 5.1 / 8.4 | 3.7 / 9.0 |
| A checkpoint's acknowledgement | 16.1 / 38.7 | 10.7 / 18.9 | 7.4 / 20.3 |
| CPU seconds for a write on the median node; for a checkpoint in the client | 2.16; 1.67 | 2.14; 1.65 | 1.95; 1.49 |
| Entropy of all pushes, MB | 917 | 849 | 799 |
| Sent by clients; received by the median node, in times the entropy | 2.14; 3.21 | 2.47; 3.28 | 2.44; 3.24 |
| Set-up; the whole run, s | 283; 651 | 200; 554 | 230; 581 |
| Peak disk use, GiB | 49 | 45 | 43 |

The third machine's processors waited 130 s in all for their host, against 7 and 18 s.

Mean seconds on the last node to serve a write, in the second and the third run:

| Writes | Client | Upload | Commit | Transfer | Verification | Queue | Merge |
|---|---|---|---|---|---|---|---|
| Checkpoints that overlap no write (1 and 2) | 1.2, 0.9 | 0.7, 1.9 | 1.1, 3.0 | 0.0, 0.2 | 0.0, 0.0 | 0.0, 0.0 | 0.8, 1.0 |
| All checkpoints | 1.2, 1.2 | 2.9, 2.5 | 6.2, 4.2 | 2.4, 2.0 | 0.1, 0.1 | 3.9, 2.3 | 3.6, 2.7 |
| All adapters | 1.0, 0.8 | 0.4, 0.5 | 2.9, 3.7 | 2.6, 1.4 | 0.1, 0.1 | 3.3, 2.5 | 2.9, 3.0 |
| Retractions | | | 0.7, 0.7 | | | 0.0, 0.0 | 4.7, 4.1 |
| The slowest tenth | 1.6, 1.3 | 3.3, 3.2 | 8.5, 6.9 | 4.3, 3.1 | 0.0, 0.0 | 6.8, 3.3 | 7.3, 7.3 |

These conclusions come from the stages and counters. Nothing was profiled.

- **The time is queueing in bursts.** Over a whole load, a node's link is busy for 30% of the time and its core for 40%. An isolated push takes 2 to 7 s.
- **Bytes take over half of a checkpoint's time,** and `commit` is its largest stage. An adapter uploads in 0.4 s and then waits 3 s for its record, probably because
  its replicas' links also carry the other payloads and the patches. Pushes at their entropy would remove about 45% of what a node receives.
- **Versions slow down in a burst.** `merge` is about 1 s for an isolated write, 3 s on average and 7 s for the slowest, although a node computes only an
  eighth of the merged bytes itself.
- **A retraction waits for the merge alone.** Every node has its record after 0.7 s.
- **The client sends its first byte after 0.6 to 1.2 s,** which is up to 40% of the 3 s that the limit allows.
- While any payload or patch arrives, a node counts as receiving. So in a burst, `transfer` includes the verification.

## Choices

- **Points without state.** Keeping each run's F32 weights would take 24 GB locally and 190 GB for `train`, and summing the steps grows with their count.
  Lévy's construction gives any point from a logarithmic number of terms, so the checker and each driver generate it alone. A term is the sum of two
  random ranges of a table of normal variables. No input started more than 0.2 s late.
- **A second link for the harness.** A rate limit queues up to 200 ms, which would delay the events that are timed. Polling a node every 50 ms still costs it
  0.8% of a core, or 0.04 CPU s for each write: idle nodes with a small model used 1.1%, against 0.5% at 250 ms and 0.3% without polling.
- **Inputs in `/dev/shm`.** A trainer has its own disk, and here its checkpoints would compete with the nodes' fsyncs.
- **A host for each run, and a core for each command.** With a few fixed client hosts, the pushes of a burst would share cores by chance.

## What failed

- With independent times, the first run had 14 pushes within 8 s. Bursts now avoid each other and the sweep.
- The targets were set on a load whose floor was 0.5 / 2.6 s. With 6 partial runs, the median floor of 12 seeds was 0.7 / 4.1 s. With 9 smaller ones, and unrelated
  checkpoints only at the lower rate, it is 0.65 / 3.9 s, in a range of 0.5 to 0.9 / 2.0 to 6.1 s. So this load is still heavier, and seeds differ: compare builds on the same seeds.
- I took the history's 820 writes a second for a limit of latency, and raised its clients from 512 to 1,536. A node admits 128 concurrent writes, so the rate
  was 760, and two of three set-ups failed. The harness now stays below that limit.
- Links at 20 times their rate shortened the set-up only from 283 s to 200 and 230 s. The history takes 60 s, the base 35 s, and the 40 first pushes 110 to 140 s.
