# Distribution in bursts, with slow nodes and in a heal

## Problem

On 1,000 machines a sweep of pushes took 4.7 s to reach the fleet, and the same few nodes came last. One slow node of five made the
others' acknowledgements 4 to 5 times slower. A region of 2 or 3 nodes imported at 21 MB/s a connection, and a heal moved 2.8 copies.

## Where a sweep's time goes

96 one-core machines in regions of 38, 29, 19 and 10, with 10 MB deltas. A machine receives 93 MB/s if it does nothing else, and about
45 MB/s while it forwards. A sweep of 210 to 300 MB in 3 to 5 s exceeds that, so every core is busy for the whole sweep. Shares of a core
in the busiest 2 s, on ten machines:

| Part | Share |
|---|---|
| Outside the node process: the tunnel that carries these machines' traffic, and the hypervisor | 55 to 65% |
| Bulk threads, five sixths of it in the kernel | 17% |
| Messages and the state machine | 10% |
| Merges and other short-lived threads | 9% |

So the protocol could seemingly only move work from slow machines to fast ones; [a later profile](page-faults-in-bursts.md) found more. Nodes received 1.002 times the minimum before and after.

## Each change by itself

Simulated, as means of 6 seeds (3 for the heal), with all other changes on. Figures are p50 / maximum of time to fleet.

    mergemesh-sim fleet --nodes 100 --uneven-regions --half-duplex --min-rate 100MB --max-rate 220MB --segment-size 128KiB --warmup-pushes 3

| Load | Further arguments |
|---|---|
| Single | `--pushes 10 --gap 2s` |
| Sweep | `--pushes 20 --gap 200ms --slow-nodes 6 --slow-rate 50MB` |
| Kill | `--pushes 10 --gap 300ms --killed-nodes 5` |
| Large | 16 nodes of 200 to 400 MB/s, `--pushes 4 --gap 15s --delta-size 214MB` |
| Heal | 60 nodes of 60 to 220 MB/s, `--pushes 40 --gap 1s --partition-time 75s` |

| Change | Load | Without | With | Cost or side effect | Kept |
|---|---|---|---|---|---|
| Standing subscriptions | Single | 0.49 / 0.66 s | 0.45 / 0.53 s | 5% more control bytes; a chunk may wait for its offer | Yes |
| Equal shares of the stripes | Single; large | 0.46 / 0.58; 3.14 / 4.18 s | 0.45 / 0.53; 3.15 / 3.91 s | The sweep's maximum was 1.47 s without and 1.60 s with it | Yes |
| Stripes over every link to the source that is not slow | Sweep | 1.20 / 2.67 s | 1.00 / 1.60 s | | Yes |
| Chunks that another region awaits skip the windows | Sweep | 1.40 / 1.91 s | 1.00 / 1.60 s | Acknowledgement 0.90 to 0.73 s | Yes |
| More links from small regions | Large | 4.66 / 5.74 s | 3.15 / 3.91 s | A third more control bytes; acknowledgement 2.95 to 3.07 s | Yes |
| The successor imports for an absent member | Kill | 1.06 / 1.39 s | 0.53 / 1.21 s | Acknowledgement 0.89 to 0.46 s | Yes |
| Slow nodes only receive | Sweep | 1.70 / 2.47 s | 1.00 / 1.60 s | One byte in a heartbeat | Yes |
| Of that, announcing no single chunks | Sweep | 1.26 / 2.62 s | 0.97 / 1.76 s | | Yes |
| Staying slow for 100 payloads after a backlog | Sweep | 1.00 / 1.60 s | 0.97 / 1.76 s | | No |
| Backups wait while any backlog arrives | Heal | 1.27 copies, 970 backups | 1.03, 67 | 9.7 to 9.9 s | Yes |
| A refutation ends a dial's backoff | Heal | 9.9 s | 9.9 s | | No |
| A pass skips unchanged transfers | Heal, 30 nodes, one run | 22.2 s of the simulator's CPU | 3.9 s | Backups start only at a tick | Yes |
| A late chunk cancels its second request | 5 nodes, one at 2 MB/s | 41 / 77 s | 43 / 81 s | | No |

With one node of five at 2 MB/s and the others at 500 MB/s, their acknowledgement of 20 MB took 0.56 s before, 0.35 s once that node
only received, and 0.12 s once it was also the last choice of a replica. Without a slow node it takes 0.11 s.

Two guesses were wrong. Moving a slow node's imports alone gained nothing on real machines (maximum 5.3 s with it, 5.0 s without): the
slowest nodes still sent 40% of what they received, because neighbors asked whoever announced a chunk first. And a longer backup delay
did not remove the last duplicates of a heal. They came from a rule that took any closed link in the region for a silent importer.

### Who is slow

| Option | Objection |
|---|---|
| Probe each node's rate, and store it in the directory | A probe misses a slow disk or processor, and each change is flooded |
| Every node ranks the importers by what it has seen | Views differ, and a stripe without an importer waits 600 ms |
| A node compares itself with its neighbors, and names one to import for it (chosen) | It needs two payloads to notice, and is relative: half of a uniform region may be slow at times |

## TCP

Seconds for one response between two machines 200 ms apart, with default sysctls. "Later" follows 2 s of silence. One run each.

| Congestion control | Receive buffer | 512 KiB: first / later | 1 MiB | 3 MiB | 60 MiB |
|---|---|---|---|---|---|
| BBR | Default | 1.30 / 0.53 | 1.42 / 0.31 | 2.39 / 0.68 | |
| CUBIC | Default | 1.23 / 0.24 | 1.44 / 0.44 | 2.70 / 0.68 | 5.55 |
| CUBIC | `SO_RCVBUF`, as before | 0.21 / 0.24 | 0.44 / 0.44 | 0.68 / 0.68 | 4.75 |
| Reno | `SO_RCVLOWAT` | 0.21 / 0.24 | 0.44 / 0.44 | 0.68 / 0.68 | 4.77 |
| BBR | `SO_RCVLOWAT` (chosen) | 0.21 / 0.25 | 0.44 / 0.30 | 0.71 / 0.32 | 4.88 |

- BBR was slow only behind the default receive window. With an open one it beats CUBIC, which restarts from 10 segments after a pause. Nodes
  therefore keep the system's choice, as they always did under the systemd unit. A sweep showed no difference (maximum 5.3 and 5.1 s).
- Raising the low watermark and lowering it again enlarges the buffer without fixing its size; it had grown to 16 to 20 MiB after 60 MiB.
- The long response is limited by the sender's 4 MiB buffer, not by the receiver's. Hence more links, and a fixed send buffer where
  `wmem_max` makes that larger. The latter was not measured by itself.

## On real machines

`e6447fa` and the new build ran in turn on the same machines, as root and with default sysctls. Each pair played one schedule, and the
columns list the three pairs. All runs passed the history checks. The new build also had the other changes of its time, but not yet the commit
after any three prepared nodes. The loads are shorter and smaller than the harness's presets, so p99 is the maximum.

| `fleet`: 96 one-core machines, 40 s with one sweep, 12 live at the start, no history | `e6447fa` | `2e42bc3`, before its last rebase |
|---|---|---|
| Push outside the sweep, p50 (12 to 16 pushes) | 0.91, 0.80, 0.91 s | 0.78, 0.63, 0.81 s |
| The same, maximum | 1.58, 1.22, 1.16 s | 1.56, 0.84, 1.00 s |
| Push in the sweep, maximum (21 or 22 pushes) | 4.94, 5.61, 6.16 s | 4.65, 4.15, 5.17 s |
| Acknowledgement of a push, p50 | 1.25, 1.20, 1.37 s | 1.24, 1.22, 1.40 s |
| Retraction, maximum | 0.40, 0.31, 0.54 s | 0.39, 0.39, 0.55 s |
| CPU of the median node | 8.5, 8.7, 7.8% | 8.5, 8.6, 7.5% |
| Heal after 65 s with 30 pushes, from the start of the heal; one pair | 8.4 s | 8.5 s |

The heal itself took the network 1.3 and 2.0 s to apply. Every node served the other sides' retractions after 2.3 and 2.8 s, so redialing and
anti-entropy take about a second, and the rest is the transfer. Its copies between regions were measured only in the simulation.

| `mixed`: 40 two-core machines, 50 s at 12 writes a minute, 6 live at the start | `e6447fa` | `2e5ffb9` |
|---|---|---|
| Push, p50 (4 to 6 pushes) | 7.1, 8.0, 8.2 s | 6.9, 7.8, 5.9 s |
| Push, maximum | 10.7, 11.5, 9.9 s | 10.6, 8.5, 7.7 s |
| Its slowest-machine bound | 7.8, 5.3, 8.5 s | 6.4, 4.5, 7.6 s |
| The three pushes that overlapped no other write | 7.1, 6.4 s, and 4.6 s | 5.7, 4.3 s, and 4.1 s |
| Retraction, maximum | 4.3, 2.5, 1.7 s | 4.6, 2.4, 1.2 s |
| CPU of the median node for each write | 1.52, 0.70, 0.92 s | 1.52, 0.72, 0.88 s |

An isolated push of 193 MB now arrives at 56 MB/s, half of the probed receive rate, as forwarding allows. Its merge took 2 s more. Neither row
meets its target.

| `mixed-local`: 24 nodes on one idle 32-core machine, 30 s | `e6447fa` | `c1dc77f`, with the new commit rule |
|---|---|---|
| Push, p50 (9 to 11 pushes) | 1.81, 1.60, 0.62 s | 1.48, 1.19, 0.69 s |
| Push, maximum | 2.79, 2.47, 1.48 s | 2.32, 1.87, 4.50 s |
| Retraction, maximum | 0.68, 0.51, 0.50 s | 0.48, 0.46, 2.88 s |
| CPU of the median node for each write | 0.47, 0.45, 0.39 s | 0.39, 0.42, 0.38 s |

The medians of the maxima are within the noise, and the target is missed. In the third run of the new build, retractions waited up to 2.1 s for
their acknowledgement. Stalled fsyncs are a guess; the cause was not found.

## Not built

- **Small payloads with their record.** It would save two round trips for payloads under 64 KiB, but put payload bytes into the state machine.
- **Compressing F32 deltas in transit.** Random deltas shrink by about 15%, and decoding would use the core that is the limit.
- **Faster returns of killed nodes.** A returning node no longer delays its region's imports, but its own catch-up is unchanged.
