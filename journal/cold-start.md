# Cold starts: waiting for a fleet that the seeds don't know of

## Problem

Three seeds that returned together with empty disks, or with backups from before the other nodes joined, found only each
other. They ended their catch-up after 500 ms, or at once because they had synced with every member that they knew. The
fleet probed one random seed every 1 to 3 s, with a backoff of up to 4 s. In between, the seeds served a retracted delta
and accepted a revoked token. The simulation's check covered this only after 20 s without any fault, and no fault took all
seeds' disks at once.

## Options

| Option | Result |
|---|---|
| Trust a disk that has synced with every member it lists | That was the fault. "Stop 3 nodes and start them" and "back up 3 nodes, grow the fleet, restore them" give the same bytes |
| Detect a restore by inode numbers or by the age of the disk | Not built: a block snapshot keeps the inodes, and a backup can be seconds old |
| Require a flag to form a new fleet | Not built: it breaks the documented first start, and does nothing for old disks |
| Wait until a running fleet must have dialed the seeds (chosen) | Costs 6 s in every start that finds no node that has caught up |

The wait is only as good as the bound on the fleet's dials, so each node now dials every seed that may be detached, up to 8,
every 0.5 to 2 s and without backoff. The table has the runs of `testing/sim/tests/seed_recovery.rs` in which a seed caught
up without the fleet's records, and in parentheses the longest time until a seed was reached.

| Survivors of nodes, seeds | Neither change | Probes only | Wait only | Both |
|---|---|---|---|---|
| 1 of 4, 3 | 160 of 200 | 120 | 0 (4.55 s) | 0 (2.83 s) |
| 2 of 10, 8 | 77 of 100 | 35 | 0 (5.61 s) | 0 (2.46 s) |
| 97 of 100, 3 | 1 of 8 | 2 | 0 (1.21 s) | 0 (0.57 s) |
| 3 of 100, 8 | 11 of 16 | 6 | 0 (2.48 s) | 0 (2.26 s) |

The wait alone passed, with 0.4 s to spare and no bound. With both, 3,000 runs of a sole survivor took at most 3.18 s, and 4
runs each with 992 and with 3 survivors of 1,000 nodes at most 0.06 and 1.76 s.

## Cost

A start of a whole fleet takes 6 s, where a small one took under 0.5 s and a large one 4 s. A supervisor that starts every
node knows that there is no other fleet, and passes `--whole-fleet-start`. Medians of 7 alternating runs of 6 nodes, on a
machine with a load average near 190, with the release build of `fe223f3` against a development build:

| Command | Before | After |
|---|---|---|
| `demo` | 1.18 s | 1.17 s |
| `cluster up`, new | 0.43 s | 0.33 s |
| `cluster up`, again | 0.28 s | 0.28 s |

## The limit of promises 28, 31 and 50

It was "an old disk that reaches only equally stale nodes", which included seeds that had not been dialed yet. It is now that
no up-to-date node can reach them, or be reached, for 6 s. This is narrower.
