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

## A merge that failed after an eviction

The same run logged 8 times that a payload was not found. A stripe's owner checked only once that it held the payloads of a peer's set. If the peer was one version behind,
the owner published the next version and evicted the replaced payload while the peer's requests waited. A peer's session now holds its set until it ends.
A retraction still deletes a payload at once, and the owner then refuses the session.
