# The time of one shared version

## Problem

In `train-local` a version took 0.6 s on idle links and 1.5 to 2.8 s in a burst. On separate machines, `train` had a p99 of 40 s and `storm-1gb` one of 25 s.
Cuts also broke promise 25: a ready write waited for other payloads.

## The chain

Temporary log lines traced each version on all 16 nodes. A version has four one-way delays in sequence: the report, the cut, the request and the patch.
An isolated write or a retraction has only the last two. These are seconds from the first member's start, on the median / slowest node, for 28 to 30 MB of patches:

| Start | Sent stripes computed | All stripes computed | Last patch and hash | Applied and published |
|---|---|---|---|---|
| 0.0 / 0.1 | 0.3 / 0.5 | 0.5 / 0.8 | 1.4 / 1.8 | Under 0.05 later |

So a version takes 0.4 s plus its bytes at the link's rate on the median node, and 0.4 s more on the slowest. The fsync of its history takes 0.01 s.
The versions over 2 s had one node whose stripes took 1.6 to 1.9 s instead of 0.6 s, beside the decodings of a replica.

## Changes

| Cause | Change | Result |
|---|---|---|
| Cuts, requests and patches used the bulk runtime at niceness 5, which has an eighth of a core beside a version's two threads | They use the runtime of messages | Measured with the next row: the slowest node's mean version took 1.04 s instead of 1.22, and the slowest retraction 3.0 s instead of 3.9 |
| A cut had writes that two members lacked. Those could not compute their stripes, and held their other writes for up to 1.5 s | A cut waits up to 3 s for its own payload on those members. A member waits for no payload, and only paces itself | Time to fleet was 2.99 / 7.86 s (p50 / maximum) against 3.21 / 7.67. The simulation's times did not change |
| In `train`, versions took over 4 s and writes passed their cut timeout of 8 s, which probably explains why owners computed four sets at once | The timeout is the time of a local merge, up to 30 s | Not timed |
| An owner encoded patches between its stripes, for a quarter to a third of its time on eight cores | A second thread encodes them | Not timed. One core does not use it |
| 64 MiB of patches in flight are a quarter of a large version at 4 GB | A sixteenth of the model | Not timed |
| One requester's two suspects put 16 stripes without sums among those that the cell awaited | They come last in its request | Not timed |
| In `storm-1gb` one local merge was faster than a shared one, so a slow host fell behind with 12 to 16 s for each version | A node that merges for 30% of its time compares the queue instead | At an eighth of the scale, nodes shared by themselves: 1.70 / 5.35 s, and 1.65 / 5.14 s if forced. That run does not show whether the new rule decided |

Each time is from one run of 2 minutes with 28 writes (seed 1593027764), or of 100 s with 83 for the storm, on an idle 32-core machine. The difference in time to fleet is within the noise.

## What was not built

| Option | Why not |
|---|---|
| Cut again once half, or a fifth, of the members have finished | In the simulation, the mean time to fleet of 4 seeds was 3.90 and 3.91 s, against 3.92 |
| No pause between versions | 4.13 s, and a maximum of 12.8 s against 10.5 |
| Push patches without a request | It hides one delay of up to 0.1 s, in which the owner computes its first stripes anyway. It would also fill the link of a member that lacks a payload |
| Send a patch into each region once | [Measured before](pipelined-stripes.md#sharing-the-links): each node's own link is the limit |
| A better code | See below |

I expected patches far above their entropy. These are percent of the model, for 34 generated runs under `ties` at 0.2:

| One step of | Changed elements | Patch | Entropy given the old exponent | Also given the old distance from the base |
|---|---|---|---|---|
| Three checkpoints | 0.7%, 1.1%, 3.0% | 0.55, 0.83, 2.08 | 0.43, 0.57, 1.46 | 0.41, 0.56, 1.33 |
| An adapter | 5.6% | 3.50 | 3.05 | 2.87 |

The large patches, which have most of the bytes, could shrink by 13%. That is 0.13 s of a 30 MB version, and a coder with contexts would spend an estimated third of it on decoding.

## Cells by the model

A region is divided only while a member owns at most 500 MB of the model, as in `train`. So 150 nodes are 8 cells at 4 GB, and 2 at 16 GB. Small regions are still combined only up to 16 nodes,
since a larger cell would send patches across borders. A report carries the model's size, so a proposer that has just started selects the same cell. An eighth of any cell may be suspects.

`mergemesh-sim training --writes 4 --seed 1` has 5 pushes. In each run a cell computed 5 sets, with no late owner, fallback or stripe without sums.

| Nodes | Model | Time to fleet, p50 / maximum |
|---|---|---|
| 150 | 16 GB | 4.1 / 9.5 s |
| 600 | 16 GB | 4.1 / 9.2 s |
| 1,000 | 8 GB | 2.6 / 4.5 s |

## A refused straggler

In the next run of `train`, two nodes that had fallen behind each computed all 4 GB alone, for 20 and 32 s. The log of one owner shows it evicting replaced payloads just before
the first of them started, and an owner refuses a set with such a payload. The straggler held the newer payloads long before its job ended.

| Option | Outcome |
|---|---|
| Fail the job at the refusal | Rejected. Without the newer payloads, the next job has the same set |
| Cancel any long job for a newer cut | Rejected. A node behind a slow link would lose the patches that it has received |
| Compute alone until the node holds every payload of a newer cut, and cancel then | Chosen, once for each version. Tested in the simulation, and not timed on machines |

## What remains

- **Bytes.** Patches are as large as the payloads, so a burst needs 2.2 times its floor on every link.
- **The slowest owner.** Both owners must answer. In `train`, hosts with 30 to 40% steal took 2 to 4 s for stripes that others computed in 0.7 s.
- **Applying** takes 0.21 CPU s a version, of which the bitmap's shuffles are half, whatever the count of changes.
