# Cuts: agreeing on the next set

## Problem

In `train-local`, a cell of 16 published 79 sets for 60 writes, only 15 of them on every node. Each member started a job whenever one more payload
was ready, and owners computed every set that anyone asked for, moving their sums back and forth. That was the largest cost in the profile.

## Options

Only the last was built. [Delaying a merge](shared-merges.md#delaying-a-merge) had been tried before.

| Option | Why not |
|---|---|
| Start jobs at multiples of a wall-clock interval | Members still differ in what they hold at that moment, and an isolated write waits |
| Every member tells every other what it has ready | They would decide at different moments, and so on different sets |
| The proposer announces its own next set | A slow proposer delays everyone, and a message grows with the set |
| The proposer counts reports of opaque keys, and a cut is a filter on each member's own ready writes | Kept. No cut can make a version invalid, and a substitute needs no state |

A cut adds keys to a set that each member keeps, so cuts need no numbers: a duplicate, a late one or a skipped one changes nothing. A report is the
member's whole state, and its answer repeats the member's keys that are in cuts, which repairs a loss. The messages use the dialed connections of shared
merges. A link to the proposer would carry every broadcast and a heartbeat.

## Gains

`mergemesh-sim training`, 16 nodes, seeds 0, 1 and 2, at `24aae5dc`. The times are simulated. `--cost-factor 4` is about the processor time of `64031bfa`.

| | Sets | p50, s | Maximum, s | Slowest retraction, s | Processor s of a node |
|---|---|---|---|---|---|
| Without cuts | 68, 66, 68 | 3.8, 5.3, 5.0 | 11.7, 13.5, 17.8 | 2.7, 5.3, 3.5 | 26, 25, 26 |
| Cuts without pacing | 57, 54, 48 | 3.6, 5.2, 4.5 | 10.3, 13.4, 16.9 | 2.8, 2.5, 3.1 | 24, 23, 22 |
| Half the pause | 55, 51, 45 | 3.8, 5.6, 4.4 | 10.3, 14.8, 16.0 | 2.4, 2.9, 3.0 | 23, 22, 21 |
| No start without a cut | 52, 48, 43 | 3.9, 5.2, 4.4 | 10.2, 13.4, 16.0 | 3.1, 2.4, 3.1 | 23, 21, 21 |
| **All** | 55, 49, 45 | 3.8, 4.9, 3.9 | 10.1, 13.4, 16.6 | 3.5, 2.6, 3.1 | 23, 22, 21 |
| Factor 4, without cuts | 61, 55, 59 | 4.0, 6.4, 6.7 | 13.3, 16.1, 28.5 | 3.2, 3.6, 17.6 | 81, 76, 80 |
| Factor 4, all | 48, 48, 41 | 3.9, 5.5, 5.2 | 11.5, 14.3, 16.8 | 3.0, 3.3, 2.5 | 71, 70, 65 |

Real nodes then published 48 sets, 46 of them on every node. Pacing gains little by itself, since the wait for the last cut already spaces the versions.
What remains is the links: four times the processor time adds at most 1.3 s to the median. A cut costs two one-way delays, and an isolated write or a retraction none.

With 8 nodes and 14 writes (seeds 1 and 2), the slowest write took 13.6 and 6.3 s without a fault, 12.7 and 6.4 s with a killed proposer, 13.6 and 11.6 s
after its power loss, and 14.0 and 10.2 s with a paused one. That includes the replacement of its stripes' owner.

With 600 nodes and 9 writes (seed 1), each cell computed at most 9 sets, a node sent 102 messages, and the median and slowest write took 3.8 and 9.0 s.
With 1,000 nodes those were 9 sets, 93 messages, and 3.5 and 9.0 s.

A cut can name only a slot's latest ready write. A member that already holds a later one leaves that slot to a later cut, which may cost one more set.

## Retractions

A cut needs a job that leaves out arbitrary writes, and so does a retraction. Both now use **groups**: the connected components of slots, contributions and
batches in the difference between the published and the ready set. They replace the special cases of `find_successors`, which gave up at any tie.

| Rule for local merges | Result |
|---|---|
| Defer for 2 s in total, then alternate with 2 s plus one merge, if an attempt has outlasted the last deferral | Three bugs had each added a clause |
| Each retraction's version has the oldest eighth of the pushes, at least one, and each further one twice that share | Built in `3a1b97f3`. It needs no clock, but a count is no bound on work: one large adapter made a retraction take 6.5 CPU s instead of 0.5. The script passed even so |
| Defer all other writes, and again only after their merge has run twice as long as that version | Kept. The same retraction took 1.9 CPU s against 0.7, on a loaded machine |

`NoStarvation` still excludes the merges that a retraction invalidates. No design can drop that: if each merge has a contribution that is retracted before
its end, promise 32 forbids every version. Without the exclusion, 1 of 150 seeds failed (2060).

## What went wrong

- A write to a slot of the running job restarted its timeout at that job's publication. Behind a silent proposer it then exceeded `NoStarvation` (seed 88005 on `3e1e2a36`).
  So did a write that arrived during the first shared job after a local one (seed 4126). Both now count from the start of that job.
- After two retractions had cancelled two jobs in `train-local`, a node computed 37 stripes for the third. The probable cause is that the cancelled jobs had used up
  its wait for peers. A job now keeps half of the time of a local merge.
- A proposer that resumed after a pause was its only reporter, and cut each missed payload as it arrived. Owners computed 6 sets for it alone, and 16 or 17 for
  14 writes. A write that only stragglers have ready now waits while they receive other payloads, up to the cut timeout. That gave 13 sets instead of 16.
  That wait, and one for a cut's missing payload, broke promise 25. [Both are now pauses](version-latency.md#changes).
