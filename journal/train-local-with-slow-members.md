# `train-local` with slow members and small disks

## The problem

`train-local` had equal machines and free disks, so it hid what [separate machines](slow-members-on-machines.md) showed: hosts that take most of a member's CPU time, and disks that end chains.
Its report also described only the last node of each write.

## The design

| Need | Chosen | Not chosen |
|---|---|---|
| A slow member | SIGSTOP for 80 ms of each 100, for 20 to 60 s at a time. It is recorded as no fault, so every check still applies to that node | `--slow-node cpu` lasts the whole load, gives the node no clients and does not time it |
| A small disk | ext4 on a loop device for each node, with an unlinked filler | tmpfs has no fsync cost. It was not tried |
| The disk's size | 32 GiB with 3 GB free | 4 GiB was my first guess. The machines report 252 GiB with 24 GB free, and the headroom depends on that size |

With these disks, the clients of `3e43869e` sent 2.0 to 2.4 times the entropy, against 2.4 on the machines and 1.2 to 1.3 with free disks.
A stopped process has no steal time, so these runs **do not exercise** a node's [detection of it](slow-replicas.md).

## Method

Each comparison alternated two builds on one 32-core AMD EPYC virtual machine, with one harness, `--history-records 2000` and new seeds. Every run is listed. No run violated a promise or failed a write.
Pairs are p50 / maximum in seconds, and lists are in the order of the seeds. The runs are short, since each needs 100 to 150 s for its set-up and checks. None has the 100 writes that a p99 needs.

## The cost of the correctness fixes

`d70a32f4` adds read-backs of links, an fsync before each response and a second refresh in a retraction. `train-local` for 100 s, so 20 writes, with the seeds 1874411830, 1874419749 and 1874427668:

| | `3e43869e` | `d70a32f4` |
|---|---|---|
| Time to fleet | 3.5 / 7.7, 2.1 / 6.8, 2.7 / 8.2 | 4.0 / 8.9, 2.0 / 7.0, 2.6 / 7.6 |
| Slowest retraction | 1.9, 2.1, 2.2 | 1.8, 2.0, 2.4 |
| Mean `commit` of a checkpoint | 1.19, 0.70, 1.45 | 1.52, 0.80, 1.45 |
| Mean `commit` of the slowest tenth | 2.4, 2.5, 2.4 | 3.5, 2.6, 2.9 |
| CPU s for a write on the median node | 0.81, 0.68, 0.73 | 0.79, 0.70, 0.73 |

Only `commit` is consistently no faster. Time to fleet moves in both directions.

## Slow members and small disks

`train-local-contended` for 180 s, so 36 writes and one sweep, with the seeds 3391035660, 3391043579 and 3391051498. Only the runs of `5c4592cb` computed the reference fold.
That commit precedes the pauses of idle rebases and a slow member's abstention from stripes; these runs were not repeated with them.

| | `3e43869e` | `5c4592cb` |
|---|---|---|
| Time to fleet | 8.2 / 22.6, 4.9 / 12.1, 8.7 / 27.9 | 6.1 / 20.6, 4.9 / 10.4, 5.7 / 18.6 |
| The limit | 3.8 / 7.7, 3.5 / 7.0, 3.6 / 7.7 | The same |
| Time to the nodes that were not slowed | 5.5 / 22.2, 4.2 / 11.3, 8.0 / 27.1 | 4.1 / 20.6, 4.3 / 8.1, 4.7 / 15.1 |
| Only writes through such a node | 5.4 / 17.2, 4.2 / 11.3, 7.8 / 27.1 | 3.8 / 11.3, 4.3 / 8.1, 4.6 / 15.1 |
| The slowest retraction of those | 3.4, 5.1, 6.6 | 2.5, 4.5, 4.9 |
| The last node has the record | 2.4 / 20.0, 2.4 / 10.1, 3.1 / 22.7 | 2.4 / 19.1, 2.4 / 7.0, 2.2 / 14.1 |
| The long tail | 1.3 / 7.5, 0.1 / 3.2, 0.6 / 6.3 | 1.4 / 7.8, 0.0 / 3.3, 0.6 / 3.7 |
| Computing, % | 32, 43, 25 | 43, 47, 37 |
| Sending, % | 46, 40, 51 | 28, 33, 41 |
| Waiting for the version, % | 6, 5, 9 | 7, 6, 7 |
| Sent by the clients, in times the entropy | 2.02, 2.24, 2.41 | 1.25, 1.65, 1.63 |
| CPU s for a write on the median node | 0.90, 0.90, 0.92 | 1.32, 1.00, 1.19 |

The maximum fell by 9 to 33%, and not by half. Nodes use 11 to 47% more CPU time, probably for the rebases that keeping chains needs.

## Free disks, without and with slow members

`train-local` for 90 s, so 18 writes and no sweep, with the seeds 2650926192, 2650934111 and 2650942030. The reference fold was computed for `5c9819e7` with slow members and with `dare_ties`.
The other runs of each seed and strategy ended with the same model hash.

| Without slow members | `3e43869e` | `5c9819e7` |
|---|---|---|
| Time to fleet | 3.6 / 14.4, 2.1 / 4.6, 3.9 / 8.1 | 3.5 / 14.4, 2.2 / 4.9, 3.3 / 9.0 |
| The limit | 3.6 / 10.5, 3.5 / 6.3, 3.5 / 6.7 | The same |
| The acknowledgement | 2.1 / 13.5, 1.7 / 5.2, 3.4 / 7.4 | 1.9 / 12.7, 1.9 / 4.9, 2.0 / 5.4 |
| Slowest retraction | 7.0, 1.7, 4.5 | 5.8, 1.7, 1.8 |
| CPU s for a write on the median node | 0.95, 0.61, 0.84 | 0.92, 0.66, 0.78 |

| With `--slow-member-count 2` | `3e43869e` | `5c9819e7` |
|---|---|---|
| Time to fleet | 6.2 / 20.5, 3.6 / 7.6, 4.8 / 9.4 | 7.2 / 18.6, 3.8 / 7.8, 3.8 / 9.1 |
| Time to the nodes that were not slowed | 4.5 / 19.3, 3.1 / 7.3, 3.6 / 7.5 | 4.3 / 18.6, 3.0 / 7.1, 3.4 / 7.7 |
| Its maximum over that without slow members | 1.34, 1.59, 0.94 | 1.29, 1.45, 0.85 |
| Only writes through such a node | 4.2 / 19.3, 3.1 / 5.0, 3.6 / 7.5 | 4.1 / 13.4, 3.0 / 5.2, 3.4 / 7.7 |
| The slowest retraction of those | 7.0, 2.4, 2.6 | 6.0, 2.5, 3.1 |
| CPU s for a write on the median node | 0.95, 0.67, 0.87 | 0.89, 0.74, 0.76 |

Where the time of `5c9819e7` goes with slow members. A phase lists half of the nodes, 90% and the last:

| | First seed | Second seed | Third seed |
|---|---|---|---|
| Has the record | 1.7 / 17.8; 1.7 / 17.9; 1.9 / 17.9 | 1.6 / 6.4; 1.8 / 6.5; 1.8 / 6.6 | 1.8 / 4.2; 1.8 / 4.3; 1.9 / 4.4 |
| Holds the payload | 1.7 / 17.8; 1.9 / 17.9; 2.0 / 17.9 | 1.7 / 6.4; 1.8 / 6.5; 1.8 / 6.6 | 1.8 / 4.2; 1.8 / 4.3; 1.9 / 4.4 |
| Serves the write | 3.9 / 18.5; 4.3 / 18.6; 7.2 / 18.6 | 2.9 / 7.1; 3.0 / 7.1; 3.8 / 7.8 | 3.0 / 7.0; 3.3 / 7.7; 3.8 / 9.1 |
| The long tail | 0.7 / 3.3 | 0.1 / 3.4 | 0.4 / 1.8 |
| Computing; sending; on disk; without CPU, % | 31; 39; 0; 2 | 42; 18; 0; 3 | 44; 26; 0; 2 |
| Waiting for the client and the commit; the payload; the version, % | 18; 1; 8 | 29; 0; 8 | 15; 0; 12 |

`dare_ties` at density 0.5 ran **once** for each build, with the third seed and no slow members:

| | `3e43869e` | `5c9819e7` |
|---|---|---|
| Time to fleet | 7.9 / 16.1 | **11.4 / 18.2** |
| The last node has the record; holds the payload | 2.5 / 7.1; 2.7 / 7.1 | 3.7 / 8.2; 6.1 / 12.1 |
| A checkpoint's mean `commit`; `transfer`; `merge` | 2.0; 0.2; 4.6 | 2.9; 2.2; 4.4 |
| CPU s for a write on the median node | 1.07 | 1.08 |

## What the runs show

- **With free disks, no gain is established.** The builds differ in both directions. The noise is as large: with the third seed, `3e43869e` was acknowledged sooner with slow members than without.
- **With small disks, every seed has a lower maximum,** and clients send a third fewer bytes. The runs do not separate the changes.
- **A slow entry node stands in the way.** The others' maximum misses 1.2 times in two seeds, and both of those writes entered through a slowed node. Without such writes the ratios are 0.93, 1.06 and 0.85.
  A slow entry node is not avoided.
- **The slowest writes wait for their commit.** With slow members, that stage averaged 9.9, 4.1 and 2.3 s for the slowest tenth. Nodes waited for the version for at most 12% of the time.
  So these short runs did not reproduce the stall of a whole cell that the machines showed.
- **`dare_ties` may have become slower.** Payloads reached the last node later, at the same merge time and CPU time. The plain run of `5c9819e7` with that seed also had a late payload, at 6.9 s against 4.5 s for its record.
  One pair cannot tell a regression from noise, and the cause was not examined. Repeat it first.

## The figures that these replace

Three runs of 60 writes for each build, on different machines, with the seeds 2741190533, 880416207 and 1593027764. One run of `9d699c52` with `dare_ties` took 8.1 / 17.8 s.

| Figure | `d9e2014f` | `f1f9b5fd` | Target | Result |
|---|---|---|---|---|
| Time to fleet, first seed | 9.1 / 26.7 | 3.0 / 13.1 | 3.6 / 9.7 | **Maximum missed** |
| Second seed | 13.0 / 45.5 | 3.3 / 7.7 | 3.5 / 6.9 | **Maximum missed** |
| Third seed | 6.2 / 21.2 | 3.4 / 14.6 | 3.5 / 9.6 | **Maximum missed** |
| Slowest retraction | 6.2, 11.5, 5.9 | 3.1, 2.1, 3.8 | 3 | **Missed** twice |
| CPU time for a write on the median node | 1.84 to 1.88 | 0.79 to 0.95 | 0.45 | **Missed** |
| CPU time for a checkpoint in the client | 1.43 to 1.49 | 0.98 to 1.01 | 0.5 | **Missed** |
| Bytes that clients sent, in times the entropy | 1.95 to 2.72 | 1.19 to 1.30 | 1.3 | Met |

## `dare_ties`, repeated

One pair of runs had suggested a regression: 11.4 / 18.2 against 7.9 / 16.1 s. Three alternating pairs of 60 s, each with its commit's own harness and the seeds 4100000001 to 4100000003, show none that is consistent.
They also include the reservation of slot pushes, as far as the harness's pushes take one. With 12 writes a run they cannot exclude a longer tail, and the second pair waited heavily for the host's CPUs.

| | `3e43869e` | `3b37f70e` |
|---|---|---|
| Time to fleet | 7.0 / 12.3, 9.0 / 12.5, 9.1 / 14.4 | 7.0 / 11.2, 8.0 / 12.6, 9.3 / 18.1 |
| Acknowledgement of a checkpoint | 3.1 / 6.3, 4.5 / 6.2, 5.0 / 11.3 | 3.1 / 7.1, 4.3 / 6.7, 4.4 / 9.6 |
| The retraction's time to fleet | 3.8, 4.1, 4.3 | 4.2, 3.9, 4.4 |
| CPU s for a write on the median node | 1.23, 1.23, 0.89 | 1.17, 1.24, 0.94 |
