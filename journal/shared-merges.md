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

With the model in memory, both modes were forced in turn on 16 eight-core machines, for the same 13 writes. Local merges won: adapters took
1.9 / 5.2 s against 2.6 / 9.9 s, and the retraction 0.95 s against 2.3 s. The far region's round trips made a shared merge last 1.3 to 1.7 s
there. The link had probed at half the rate in the shared run. So such a node should stay local, and it had left that mode only because
bursts and jobs of many writes inflated the median of its measured rates. Both modes are now judged by their fastest recent merge of one
write, and a warm-up starts only a second after the cell's last request.

At 4 GB the limit was the model's file; see [models-in-memory.md](models-in-memory.md).

## Delaying a merge

In a burst on two cores, each member starts a job whenever one more payload is ready, so the members ask for different sets, and each
owner computes all of them. That grew worse once adapters passed checkpoints. Sixteen two-core machines in four regions played three
schedules of 13 writes in 75 s, most of them in bursts, with each setting in turn. Cells are p50 / maximum of all writes, in seconds.

| A job waits while payloads arrive, for at most | Schedule 1 | Schedule 2 | Schedule 3 | CPU seconds for each write and node |
|---|---|---|---|---|
| Not at all | 17.4 / 26.4 | 16.1 / 25.4 | 21.4 / 33.4 | 3.4 to 3.6 |
| Two merges, about 4 s | 14.6 / 17.3 | 16.6 / 22.2 | 15.4 / 29.3 | 3.1 to 3.4 |
| Four merges, about 8 s | 14.8 / 17.3 | 16.0 / 27.2 | 10.7 / 24.7 | 2.9 to 3.2 |

The first version waited only for a transfer whose extrapolated end was near. It gained little (maxima of 16.7 and 19.5 s against 18.9 and
24.2 s, and 19.2 s with three times the limit), probably because an upload's size is unknown until its end.

Commit `5ccd313` waits for a quarter of a local merge without sums, at most 4 s, and only after a shared merge. **It was reverted.** Promise 25 says
that a missing payload delays no other push, and with that commit one slow upload delays every other push by 4 s for as long as it lasts.
A design that keeps the promise would let the members of a cell agree on their next set, or pace merges regardless of transfers. [Both were built later](cuts.md).
On 40 machines, with one run on different machines for each, the revert changed the maximum little (21.7 s both times), and the median from 5.5 to 6.3 s.

What remains is the processor. The last payload of a burst of 880 MB is verified after about 19 s, where the link needs 8 s.

## Busy owners and late patches

While 24 payloads of the 4 GB model arrived at once, one job took 93 s. Owners serve sessions in order, so to later requesters they were
silent, and their replacements computed stripes without sums. An owner now reports every second that it is busy. The next preload of
the 1 GB model on two cores still had a job of 78 s, so the many different sets cost more than the replacements did.

In about a third of the merges that were inspected, the last patch came over a second after the others, as after a lost segment. The other
owner is now asked after the mean time of a fetch. Neither change was timed by itself.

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

[Pipelined stripes](pipelined-stripes.md) later added the replacement of slow owners, and sent each patch with its hash.

| Idea | Expected gain |
|---|---|
| Keep an unchanged chunk of the old file | Most of the writing, for deltas of few tensors. Those pools measure a cheap local merge, and stay local |

`MERGEMESH_FORCE_SHARING=true` or `false` overrides the choice, for tests and for comparing both on the same machines.
