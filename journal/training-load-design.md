# One design for the training load

## Problem

[`train-local`](training-load.md) missed its limits by a factor of 3 to 5. I had read its stages as a shortage of link capacity. A profile showed that the nodes' single
cores were saturated in every burst too: 62 of 163 CPU seconds went to stripes, mostly of sets that few members asked for, and 51 to verification on every node.

## The parts

| Part | Entry |
|---|---|
| A checkpoint is encoded against its predecessor | [The frames](chained-frames.md), [holding chains](holding-chains.md), [the client's cache](client-slot-cache.md) |
| Only the entry node and the replicas decode a payload | [Two-level verification](two-level-verification.md) |
| A cell agrees on its next set | [Cuts](cuts.md) |
| A patch comes with its hash, and is applied between mappings | [Pipelined stripes](pipelined-stripes.md) |
| Sums change only where a delta does | [Sparse updates](sparse-merge-updates.md) |
| The payloads of a burst finish one after another | [Payload order](payload-order.md) |
| A push synchronizes once, beside its upload | [Round trips](write-round-trips.md) |

I did not build a separate step that adds a contribution to the sums before its cut. Once a cell agreed on its sets, an owner's stripes took about 0.4 s of a version, and
`queue` under 0.3 s. Such a step would add a pass over the sums to save a part of that.

## Measurements

One five-minute run of each commit, with seed 3711532369 and 2,000 earlier records, on idle 32-core AMD EPYC virtual machines with AVX2. The first three ran under `perf`,
and all with the merger's debug log. The floor is 0.9 / 3.1 s. Each commit adds several parts, so this table does not give their own gains. Their entries have what was measured alone.

| | `64031bfa` | `24aae5dc` | `c2a065e0` | `4b670a58` |
|---|---|---|---|---|
| Adds | | Cuts, bindings, sparse updates, mapped patches | Chained pushes, payload order, pipelined stripes | Round trips, replicas by load, small payloads first |
| Time to fleet, p50 / maximum, s | 23.4 / 49.0 | 9.8 / 30.7 | 4.4 / 18.2 | 4.0 / 13.3 |
| Retractions, s | 5.4 / 11.2 | 4.4 / 10.7 | 2.4 / 5.4 | 1.8 / 4.2 |
| Sets published; of those, on every node | 79; 15 | 48; 46 | 53; 50 | 53; 53 |
| CPU s for a write on the median node | 2.73 | 1.05 | 0.86 | 0.89 |
| Of that: stripes, verification, patching | 1.04, 0.85, 0.35 | 0.37, 0.18, 0.16 | 0.29, 0.20, 0.18 | Not profiled |
| CPU s for a checkpoint in the client | 1.81 | 1.27 | 1.18 | 1.16 |
| Sent by clients; received by a node, in times the entropy | 2.45; 3.43 | 2.53; 3.28 | 1.21; 1.93 | 1.21; 1.93 |
| A checkpoint's mean `client`, `upload`, `commit`, s | 1.2, 2.9, 8.5 | 1.0, 3.8, 5.4 | 0.8, 1.5, 2.3 | 0.3, 1.5, 2.2 |
| Its `transfer`, `queue`, `merge`, s | 3.4, 5.8, 5.2 | 1.1, 0.5, 2.5 | 0.1, 0.3, 1.4 | 0.2, 0.3, 1.2 |

Without `perf`, an earlier run of the code of `64031bfa` on that seed took 15.6 / 38.1 s, so the first column overstates the gain.

## Where a burst's time goes

A timeline of every node in one 2-minute run at `be4ae493` (seed 1593027764; 3.2 / 7.7 s against a limit of 3.5 / 6.5) separated the candidates below.

- **TCP was my wrong guess.** There were 0.2% duplicate chunks and under 100 retransmissions in a burst. Reno instead of BBR took 2.8 / 7.8 s, in one run.
- **Bursts are bound by bytes.** One had 93 MB of payloads and 90 MB of patches, which is 6.1 s of a link. The entry node's uplink was full. Adapters are sent at 1.42 times their entropy, and checkpoints at 1.1.
- **Verification ends 0.4 to 1.8 s after an upload's last byte,** and waits as long for the core as it runs. A decoding node's stripes take 1.0 to 1.6 s instead of 0.5, and the whole cell waits for them.

[A second timeline](bursts-on-real-links.md), [the version's path](version-latency.md), [the kernels](kernel-limits.md) and [the runs on machines](training-load-on-machines.md) continue from here.

## What remains

- **`commit` in a burst.** It is 0.5 s for an isolated checkpoint, and 2 to 6.6 s when three or more pushes overlap. Four pushes with 72 MB of entropy need 2.9 s of a link, and the last was acknowledged
  9.3 s after the first began. Choosing replicas by load did not change its mean. The simulation, which has neither TCP nor a shared core, finishes such bursts 1 to 2 s after a link would.
  I have not separated the replicas' links from their decodings of 0.75 CPU s each.
- **Patches** are 0.7 times the payloads' entropy on every link, and a version takes 1.5 to 2.8 s while payloads arrive, against 0.6 s otherwise. That is also the slowest retractions' time.
- **CPU.** The budget was 0.12 s for stripes, 0.11 for verification, 0.15 for patching and 0.08 for the network. BLAKE3 alone takes 0.07 s of a write, and AES 0.02 s.
  The base is still copied by `pread` in every decoding.

## Variants and slow nodes

`train-local` at `9d699c52` with `--duration 2m`, so 24 writes, and one run each. Four variants ran as two pairs. The allowed times are twice the limit, or 1.2 times the plain run.

| Variant | Seed | p50 / maximum, s | Allowed | CPU s a write |
|---|---|---|---|---|
| None | 241919055 | 3.6 / 9.7 | 3.5 / 8.0 | 0.76 |
| `--slow-node link` | The same | 4.1 / 16.6 | 4.3 / 11.6 | 0.89 |
| `--slow-node cpu` | The same | 5.5 / 13.9 | 4.3 / 11.6 | 1.20 |
| `dare_ties` | 1834451144 | 8.1 / 17.8 | 7.3 / 13.4 | 1.10 |
| `dare_linear` | 2834112100 | 8.5 / 21.0 | 7.2 / 13.7 | 0.98 |
| Ranks up to 256, and two F32 runs | 151125899 | 2.5 / 33.5 | 7.2 / 49.5 | 1.07 |
| `average`, with sample counts | 293304573 | 3.0 / 7.6 | 7.7 / 15.6 | 0.78 |

By their byte totals, DARE's patches have 47 to 58 MB for a version, against 7 MB for `ties`, and its stripes take only 0.5 s of 2.2 s.

With the earlier detection of a slow link, `f1f9b5fd` took 4.4 / 13.0 s for the second row, on another machine. Without a slow node, the three seeds of 5 minutes took 3.0 / 13.1, 3.3 / 7.7 and 3.4 / 14.6 s,
against 2.8 / 13.3, 3.4 / 9.0 and 3.0 / 13.1 s at `961fa7e8` and 3.0 / 13.4, 3.3 / 8.7 and 3.1 / 13.7 s at `c9f60354`. So neither [smaller patches](patch-bytes.md) nor the other changes since then gained measurably.
