# The training load on separate machines

## Question

[The design](training-load-design.md) was chosen on `train-local`, where a node has one core and 30 MB/s. `train` has 8 times the model, cores and link, and 16 such nodes fit on no one machine.
Does each stage of a write scale with them, or does one that uses a single thread or a single connection now take 8 times as long? And why is `storm-1gb` slow, whose nodes merged locally?
The smallest cluster that answers this is the benchmark's own: 16 nodes and 8 clients' machines, with 8 cores each.

## Result at `c7e53012`

One run of each benchmark, with `--history-records 2000` and `deploy/sysctl.conf`, on AMD EPYC virtual machines with AVX-512 and 24 GB of free disk. Traffic went through tunnels on the
machines' own cores, and the host of one node took 30 to 40% of its CPU time. No check of the history failed; the reference fold was skipped.

| | `train`, seed 918273 | `storm-1gb`, seed 5512877 |
|---|---|---|
| Writes; median probed link | 102; 356 MB/s | 250; 252 MB/s |
| Time to fleet, p50 / p99, s | 7.5 / 39.8 | 3.8 / 25.2 |
| Its limit | 3.4 / 8.7 | 3.4 / 5.2 |
| Retractions, p50 / maximum, s | 4.1 / 9.0 | 1.7 / 3.5 |
| CPU s for a write on the median node; for a checkpoint in the client | 13.3; 11.5 | 4.7; 2.5 |

So the stages did not scale, for four causes that `train-local` hides:

- **Rebases took 43% of the nodes' CPU time.** With retention at its limit, nearly every checkpoint caused one, of about 13 CPU s. The disks of `train-local` never fill. Merges also failed 8 times on a payload that had just been evicted.
- **Large payloads moved at about 60 MB/s.** A push of 770 MB uploaded for 13 s, against a floor of 2.5 s.
- **A member of the far region fell out of step with its cell** in a sweep. One version took it 15 s and 174 stripes, against its usual 2 s and 35.
- **In `storm-1gb` no node shared a merge.** Local merges took 3 of 8 cores, and two nodes in turn fell behind, to 12 to 16 s for a version while the median node took 2 s.

## Second question

What paces a large upload at 60 MB/s: the client, the connection or the entry node? The logs don't say, and links of 30 MB/s never reach that rate. Three nodes and one client's machine can answer it.

Isolated pushes of 900 MB took 3.1 to 4.4 s there, with the client's send buffers full and 5% of the bytes retransmitted. So the network limited them, at 200 to 290 MB/s, and neither the
encoder nor the validation explains 60 MB/s.

## Result at `407aee92`

The same seeds on other machines of the same kind, again one run each without the reference fold. The commit has [no rebases for space](chains-on-a-full-disk.md), [the kernels' changes](kernel-limits.md),
[model blocks](model-blocks.md), and the changes of cuts and of the choice to share. The runs don't separate their gains, except that rebases were a thread of their own in the profile.

| | `train` | `storm-1gb` |
|---|---|---|
| Median probed link; the slowest, MB/s | 350; 106 | 280; 164 |
| Time to fleet, p50 / p99, s | 7.6 / 48.3 | 2.9 / 7.8 |
| Its limit | 3.4 / 8.8 | 3.4 / 5.1 |
| Retractions, p50 / maximum, s | 3.6 / 33.2 | 1.9 / 5.3 |
| CPU s for a write on the median node; for a checkpoint in the client | 5.9; 6.6 | 2.0; 2.0 |
| Received by the median node, in times the entropy; before | 2.64; 1.90 | 3.78; 1.23 |

- **`storm-1gb` now shares its merges,** which trades 3 times the bytes for less than half of the CPU time and a third of the p99. Its followers took 3.0 / 6.4 s.
- **`train` halved its CPU time and gained no latency.** Full disks now end chains, so pushes are 1.9 times their entropy. That trade may be wrong on fast processors; it was not run both ways on the same machines.
- **Its p99 was two stragglers.** Their hosts took 60 to 75% of their CPU time for about 30 s. Each fell behind, started a set that no owner would compute, and computed the whole model alone, for 32 and 20 s.
  Without those writes the maximum was 22 s.
- **My wrong guess** was a single-threaded stage behind the uploads at 60 MB/s. The entry node that I examined had lost a third of its CPU time to its host, and its tunnel needs that.

## Third question

The customer's machines have two cores, and its regions about 150 nodes. There each region has cells of its own, a payload passes several relays, and decoding, stripes and the tunnel share two cores.
One machine holds no more than 16 nodes with a model of that size. Does time to fleet stay within the limit with a 1 GB model? 64 machines are the fewest with cells inside regions; 600 then show what the fleet's size adds.
And on the machines of `train`: does the straggler's fix hold, what do kills in a burst cost, and does `train-large` fit in 16 GiB?

## Results for the third question

One run each, with `--history-records 2000` and without the reference fold. No check of a history failed. Only 500 machines were to be had, so the large fleet has 492 nodes and not 600.

| Fleet | Commit | Seed | Link, MB/s | p50 / p99, s | Limit | Retractions, maximum | CPU s a write |
|---|---|---|---|---|---|---|---|
| 64 two-core machines, 1 GB, 60 writes | `103eb2a3` | 6120457 | 242 | 2.7 / 12.5 | 3.4 / 5.1 | 4.0 | 0.84 |
| 492 of them, the same writes | `2a204593` | 6120457 | 60 | 3.0 / 11.1 | 3.6 / 7.2 | 3.6 | 0.85 |
| `train`, 102 writes | `de75584b` | 918273 | 191 | 14.7 / 47.1 | 3.6 / 12.0 | 14.9 | 7.9 |
| `train`, 60 writes, 2 nodes killed in a burst | `2a204593` | 7730181 | 214 | 31.3 / 102.6 | 7.4 / 16.3 | 11.2 | |
| `train-large`, 10 writes | `2a204593` | 1840277365 | 387 | 27.4 / 88.0 | 8.7 / 14.6 | 5.8 | 15.9 |

- **The fleet's size adds little.** The same writes cost a node the same CPU time and bytes among 492 as among 64. The slowest write of the 64 was [one chunk on an idle path](slow-paths.md#an-idle-path), and no other took over 6 s.
  Among the 492, three nodes were the last for the six slowest writes, and 99% of the nodes had every write after 8.5 s. Their link was probed while all machines started, so it is probably too low, and the limit too high.
- **`train` is bound by its links.** These machines had half the link rate of the earlier runs, and their hosts took 1 to 23% of the CPU time. `transfer` averaged 12.6 s for a checkpoint, against 7.3 s. The 24 GB disks still end most chains, so
  nodes stored 24.8 GB for 12.9 GB of entropy. No node merged alone in this run. I did not run the two designs for full disks on the same machines: links of up to half the headroom would, by arithmetic, save about 12% of the bytes.
- **Kills lose nothing, and miss their target.** Both nodes returned after 60 s. The restarted one served the current version after 21 s, and the wiped one after 114 s, which counts against every write of that time.
- **The straggler's fix is not enough.** In the run with kills, a node whose host took 60 to 80% of its CPU time was refused by the owners, and merged alone for 56 s. It abandons such a job only once it holds every payload of the newer cuts.
  Under a steady load it probably never does. Abandoning once any newer cut is complete would be the next attempt.
- **`train-large` fits, and is slow.** Its peak was 13.6 of 16 GiB, and it wrote no model file. That leaves little page cache: a node read 1.7 GB from its disk for each write. Isolated, an adapter took 7.6 s and
  a checkpoint of 1 GB 27 s; a burst of seven took up to 88 s. A 16 GB model does not fit on these disks.
- **My mistake:** a first run of `train` got a start time that had already passed, so I discarded it.
