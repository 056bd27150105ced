# Shared merges

## Problem

`ties` needs 16 to 24 bytes of sums for each element: 8 to 12 GB for a 1 GB BF16 model, and 32 to 48 GB for 4 GB. Where they
do not fit in memory, each version reads them from the disk or reads every delta again. On 40 two-core machines, `e6447fa`
spent 15 CPU seconds and 7 GB of disk traffic for each write and node. Every node computed the same bytes.

## Roofline

For one replacement in a 1 GB model, on a node that owns an eighth of it. The times are CPU seconds of one AMD EPYC core.

| Step | Local, sums in memory | Local, no sums | Shared |
|---|---|---|---|
| Update and finalize | 3.5 | 26 | 0.44 |
| Encode the own stripes, at 2 GB/s | | | 0.06 |
| Read the old model, decode the patch at 3 GB/s, hash and write | | | 0.8 |
| Network, each way | | | 55 MB, or 0.5 s at 110 MB/s |

So sharing cannot beat resident sums on eight cores (0.5 s), and beats everything else. With two cores and two round trips, its
floor is about 1 s. Verifying the payload is not shared, because the third promise requires it of every node.

## Who shares with whom

Only the last design was built. The others were rejected on paper.

| Design | Objection |
|---|---|
| Owners across the fleet, patches through the swarm | A patch is from one set to another. In a burst, nodes publish different sets, so there are many pairs, each needed by a scattered minority. The overlay would relay them through nodes that need none |
| The same, with requests routed along the path of announcements | It solves the pairs, but needs a flood for each set and stripe, importers, and about 5 hops |
| Owners within each region | A region of 4 nodes leaves each half of the sums, which do not fit |
| Three owners, two equal hashes | Half as much again of sums and work in every version, to hide a failure that is rare |
| Cells of 16 to 32, with direct requests to two owners (chosen) | Each node has up to 31 more connections. A fleet whose regions have under 16 nodes sends each patch across borders once for each node |

A cell needs one hop and no agreement, since every request carries its set. Its cost does not depend on the fleet's size. The
connections are not links, because links carry every broadcast and chunk announcement, which 4 times the degree would multiply.

## Replacing a late owner

The first version asked a third member 1.5 s after half of the answers, and kept the sums of every stripe that was requested in
the last 4 jobs. A cell of 24 was stable with that. A cell of 16 in the same run was not: a replacement reads all 40 deltas for
its stripe, its sums displaced the members' own, and those were then late too. Up to 17 of 64 stripes fell back in each version.

The delay is now 4 s of silence, at most 2 members are replaced in advance, and a node's own sums always have room. Both runs
below played the same 12 writes, on different machines, and the second had only a cell of 16.

| | First version, 40 nodes | After, 16 nodes |
|---|---|---|
| Fallback bytes for each write, worst node | 130 MB | 0 |
| Peak private memory, median node | 3.6 GB | 2.7 GB |
| Slowest write of a burst of 8 | 42 s | 21 s |
| Isolated adapters | 6.3, 6.5 s | 4.8, 6.0 s |

Both runs also rebuilt every owner's sums after one retraction, which took 6 s. Retracting the latest push returns to a set
whose stripes are cached, so no sums were updated before the payload was deleted. A node's own retraction now updates them also on a hit.

## Leaving the shared mode

The choice compared a shared merge with a local update, which assumes sums that a node drops while it shares. In `lab`, three nodes
changed to local merges, and each built 12 GB of sums in one job of 39 to 44 s. Adapters took 13.4 s in the median, and up to 50 s.

A node now shares until its background pass has brought every stripe to the served set. The same writes then took at most 11.6 s.
But the median isolated merge went from 2.2 s to 4.2 s, probably because a cold stripe cannot be interrupted for a request. Staying shared
unless a rebuild is cheaper would avoid that, but would keep a node in the slower mode after one bad period. It was not measured.

## Is the disk the limit at 4 GB?

Every version writes a file of 4 GB, and these disks write 175 to 400 MB/s, which matched the merge times of `lab-4gb`. So on 16
other machines, every second node got dirty limits that hold two models. Those wrote 1.2 GB and the others 30 GB, but they were no
faster, and no node reached the default limit. That run took 8.6 s for an adapter, so it did not reproduce the 19.9 s, and does not explain it.

## Simulated at 600 nodes

The simulation was written after the implementation. `mergemesh-sim shared-fleet` plays the same writes at 40 and 600 nodes, for three seeds.

| Time to fleet | 40 nodes | 600 nodes |
|---|---|---|
| Adapter | 3.3 to 4.0 s | 4.1 to 5.8 s |
| Retraction | 1.5 to 1.7 s | 1.5 to 2.0 s |

It found three bugs: a node with a wrong model to which no patch applied, a job that failed while its peers' patches were in flight,
and owners that waited for a payload that they had deleted.

## Copies in a divergence

If copies had no vote, nothing would contradict a node that merges locally, and wrongly, among neighbors that all share. It would
serve other bytes for their digest. If each copy had a vote, two nodes with the same fault would outvote any number of correct ones.
So all copies of a hash together count as the two computations behind them.

A node also has its own stripes confirmed. Otherwise the one that computes wrong bytes would serve them, unseen.

## Not built

| Idea | Expected gain |
|---|---|
| Delay a job while the payload of a stored record still arrives | A burst of k writes costs each node about k merges, and 60 MB of patches for each. Fewer would shorten the last write of a burst and lengthen the first |
| Send the patch with the first hash | One round trip, in cells that span regions |
| Keep an unchanged chunk of the old file | Most of the writing, for deltas of few tensors. Those pools measure a cheap local merge, and stay local |

`MERGEMESH_FORCE_SHARING=true` or `false` overrides the choice, for tests and for comparing both on the same machines.
