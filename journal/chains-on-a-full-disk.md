# Chains on a full disk

## Problem

In `train` on 16 machines, each node rebased 41 to 47 payloads for space during 55 checkpoints. At 13 CPU s each, that was 43% of all CPU time, partly in the middle of bursts.
The disks had 32 GiB, and about their headroom of 8 GiB free when the load started. A chained push frees nothing, since the replaced payload becomes its link. So each one
caused a shortage, and the only remedy was the rebase of a chain of two files. Any fleet reaches that state once its links fill the retained share or the disk.

## Options

| Option | Outcome |
|---|---|
| Rebase the chain that frees the most | Kept, but not enough. If there is space for one link in each slot, no chain grows long, whatever the order |
| Rebase only if that frees several files | The same: such chains never form, so the limits would not hold |
| Let links exceed the share or use the headroom | Rejected. It weakens both limits, and the run's payloads are larger than the whole headroom |
| Refuse the reference at the entry node | Chosen. The client encodes against the base once, instead of every node, and the old chain becomes evictable |

My first guess was that the retained share was the limit, and that links should not count toward it. The disk's free space showed that the headroom was.

The client already asks before its upload whether the node can use the reference, so a refusal wastes no bytes. The node counts every evictable payload as space, so links
displace other replaced payloads as before.

Concurrent pushes, and nodes with smaller disks, still cause shortages. One of up to half the limit waits 60 s, since the next push against the base usually ends it, and then
up to 20 s for a gap between payloads. A write that lacks space starts a rebase at once.

## Results

`a_fleet_at_its_retention_limit_or_headroom_ends_chains_without_rebases` simulates the checkpoints of `train` at 1/128 of their size. "Before" has neither the refusal nor the delay.

| Limit | Rebases of a node, before | After | Chained pushes of 55, after |
|---|---|---|---|
| A retained share of 6.4 GB | 16 | 0 | 32 |
| 1.3 GB beside the headroom | 10 | 0 | 43 |

On three real nodes with 4 MiB beside their headroom, 30 checkpoints caused 7 rebases on each node before, and none after (`full_disks_rebase_chained_checkpoints`).

## Cost

A refused push is as large as a rebased file on every link, which delays its version. With enough space nothing is refused, but a slot's chain is still rebased for its length
after at most 8 pushes.

## Dense payloads

With the refusal, a run of `train` at `3e43869e` stored 19.4 GB for 9.9 GB of entropy, and `transfer` was 12.9 s of the slowest writes' 16.4 s. Between bursts the machines were idle.

**No reference was accepted at all.** Those file systems report 252 GiB, of which 24 are available. So the headroom was four times the kept bytes, 49 GB, against 7 to 9 GB of free space. We had all taken it
for a quarter of 32 GiB, and my first form of this change, which allowed links half of the headroom, would have accepted nothing either. `mergemesh_disk_headroom_bytes` showed it.

The table is from a model, and not from nodes: the harness's 40 runs with sizes from the entropy of BF16 differences, 112 writes, one first-in, first-out link of 250 MB/s, and the mean of 60 seeds.
It has no patches, and a rebase takes no time. Each cell has the bytes in times the entropy, the rebases for each checkpoint, and the p99 on that link in seconds. The model's 1.95 without chains equals the machines' 1.96.

| Design | No space beside the headroom | 2 GB | 4.3 GB |
|---|---|---|---|
| Refuse unless a rebased successor fits, as before | 1.95; 0; 8.8 | 1.66; 0; 8.0 | 1.42; 0; 6.9 |
| Refuse unless the chained successor fits, whose size no node knows in advance | The same | 1.59; 0; 7.7 | 1.36; 0; 6.3 |
| End first the chains that free the most for their extra bytes | The same | 1.56; 0; 7.4 | 1.33; 0; 5.9 |
| Keep half of the space for large payloads | The same | 1.60; 0; 7.6 | 1.39; 0; 6.3 |
| Accept into 4.3 GB of the headroom and rebase after 60 s, from 4 bits for each element | 1.76; 0.06; 7.3 | 1.56; 0.03; 6.9 | 1.37; 0.01; 6.2 |
| From 2 bits | 1.40; 0.21; 5.2 | 1.31; 0.09; 5.1 | 1.23; 0.04; 4.8 |
| **From 1 bit (chosen)** | 1.21; 0.38; 4.7 | 1.18; 0.16; 4.6 | 1.15; 0.07; 4.5 |
| Every payload | 1.10; 0.67; 4.4 | 1.10; 0.23; 4.4 | 1.10; 0.10; 4.4 |

- The order of the refusals gains at most 6%, and nothing without space.
- Halving the headroom for good is the last column of the first row. It needs no rebase, but weakens the promise, and gains nothing where the headroom is five times the free space.
- A rebase costs the same CPU time for a small payload as for a large one, so only a **dense** one is worth it. Below 32 MB the transfer is too short to matter.

A shortage now counts only what links take, and is compared with the headroom that the node would have without them. Otherwise such a disk would rebase each link at once, within its burst.
A small shortage also waits for a gap between transfers, and rebases no file that is under 15 s old, since a new form restarts the transfers of slower nodes.

In the simulation, with only dense payloads and no space beside the headroom, 51 of 55 pushes are chained instead of none, for 45 rebases on each node.

**On the machines,** one run of each commit with the same seed. The later one also has other changes of merges and transfers, and its hosts withheld more CPU time.

| | `3e43869e` | `a3e7c985` |
|---|---|---|
| Stored payloads, in times the entropy | 1.96 | 1.30 |
| Rebases of a node for 51 checkpoints | 0 | 18 to 21 |
| A checkpoint's acknowledgement, p50 / maximum, s | 4.8 / 13.3 | 3.9 / 10.6 |
| Time to fleet, p50 / p99, s | 5.7 / 19.4 | 5.8 / 17.6 |
| CPU s for a write on the median node | 8.1 | 11.0 |

The model had the rebases right, but bursts became CPU-bound. **My wrong guess was that niceness 19 makes a rebase free.** Most nodes began one 2 s before a sweep, and half of them stayed at over 90% CPU for 14 s.
A merge then took 10.5 s on one node, which had also started a set of its own. The virtual cores are hyperthreads, which no niceness separates. So such a rebase now pauses, in its first 30 s, while its node has
an offer, a transfer, a lease or a merge. Without the offers, an upload that its client paced did not count, since the queue of transfers is empty between its chunks. On three real nodes, a continuous upload postponed a rebase by 20 s and paused it for 30 s. The gain on machines was not measured.

**Cost.** Links take up to half of the headroom for 60 to 80 s plus their rebases and pauses, which only concurrent pushes did before. `train` pays about 3 CPU s for each write and node.

## A merge that failed after an eviction

The same run logged 8 times that a payload was not found. A stripe's owner checked only once that it held the payloads of a peer's set. If the peer was one version behind,
the owner published the next version and evicted the replaced payload while the peer's requests waited. A peer's session now holds its set until it ends.
A retraction still deletes a payload at once, and the owner then refuses the session.
