# Slow members of a cell

## Problem

Time to fleet is that of the slowest node. On separate machines, a few members lose 40 to 80% of their CPU time for 20 to 60 s, and such a member took 20 to 56 s for one version.
It should need only its payloads, one patch and a hash.

## Following the cuts in order

The cell has computed the set after each cut, and its owners keep those stripes for 30 s. A member numbers the cuts as it hears them, and merges those before its first missing payload.
That needs no new message. Later writes get a set of their own after one pause, since promise 25 allows no longer wait for another payload.

## Measurements

    mergemesh-sim training --writes 30 --cost-factor 2 --without-retention --seed 0..3

The times are simulated, and are means over the four seeds of p50 / maximum in seconds. Faults alternate with normal periods of their length.
The last column also has the changes of [owners](derived-sets.md) and of relays. One seed's maximum moves by up to 5 s with any change, so differences under 1.5 s show little.

| Fault | Nodes | `d70a32f4` | `7d8514ce` | All changes |
|---|---|---|---|---|
| None | All | 3.8 / 12.4 | 3.7 / 10.5 | 3.9 / 12.2 |
| Two processors at a fifth for 40 s | Others | 4.0 / 13.1 | 4.0 / 13.2 | 3.9 / 11.7 |
| | Slow ones | 5.0 / 15.9 | 5.0 / 16.0 | 4.8 / 14.9 |
| Two at a twentieth for 40 s | Others | 4.1 / 11.6 | 4.0 / 11.4 | 4.1 / 12.0 |
| | Slow ones | 11.9 / 44.8 | 12.9 / 49.9 | 13.2 / 46.2 |
| Two paused for 30 s | Others | 4.4 / 14.7 | 4.1 / 13.0 | 4.2 / 12.2 |
| | Paused ones | 18.0 / 42.0 | 19.4 / 44.1 | 17.9 / 42.7 |
| One link at a fifth for 40 s | Others | 4.0 / 13.1 | 4.0 / 13.2 | 4.1 / 10.2 |
| | Slow one | 11.9 / 44.0 | 7.1 / 32.3 | 8.4 / 33.1 |

Each change by itself, switched off in an intermediate build:

| Change | Load | Without | With |
|---|---|---|---|
| A straggler in a cell of 7 (against `d70a32f4`) | One processor at a twentieth, 8 writes, seed 1; the others | 13.6 / 17.9 | 4.6 / 8.8 |
| Abandoning for any complete cut, repeatedly | The slow link; that node | 12.3 / 42.8 | 7.3 / 31.0 |
| Abandoning once a 32nd of the stripes lack sums, and not half | Processors at a fifth, seed 1; those nodes | 7.4 / 42.4 | 5.0 / 18.7 |
| Abstention: a slow member computes no stripes | Processors at a twentieth; those nodes. Stripes cost 2.5 times the patching, as on real nodes | 10.9 / 35.0 | 9.5 / 29.9 |
| | The same at a fifth | 4.4 / 13.3 | 4.2 / 13.4 |
| A cut waits 1.5 s for a late payload, and not 3 s | Processors at a fifth; the others | 4.0 / 12.7 | 3.9 / 11.7 |
| Merging the complete cuts at once | The slow link; that node | 6.9 / 32.1 | 7.3 / 31.0 |
| | Processors at a twentieth; those nodes | 11.8 / 41.8 | 12.4 / 48.7 |
| Abandoning a set of its own that is only slow | Both | No difference | |
| No job for 1.5 s after a pause of the process | The paused nodes | 17.9 / 41.0 | 18.1 / 40.2 |
| A member that enters the cell is a suspect | `resumed_member_moves_sums_of_cell` on real nodes; the slowest push in times the usual | 10.6, 8.8 | 3.8, one run |

So merging the complete cuts gains nothing here, and costs a very slow member: it takes one version for each cut, where a pause would have let more payloads arrive. It stays because its sets cost the owners nothing.
The two rules after it are for real nodes, on which a resumed member started a set from before the burst after 0.1 s. In another run, such a job took 24 s. Their gain there was not timed by itself.

## What failed

| Attempt | Result |
|---|---|
| Replacing an owner 0.25 s after half of the members have finished, if it has answered under half of its stripes | The others' p50 rose from 4.1 to 4.4 s, with nearly twice the stripes without sums |
| Waiting 0.7 s for a late payload | No better than 1.5 s |
| A shorter wait for late payloads, before the rule of a 32nd | The slow nodes' maximum rose from 16 to 22 s. One job computed a minority of its stripes without sums for 29 s, and never counted as refused |
| My guess for that job: refusals of single uncached stripes closed all its sessions. So such refusals counted toward a stripe's four members, and not toward the majority | No gain, so both were removed |
| Abstaining after one late merge | The same times. A member with one late payload would leave its cell for 30 s |

## Not built

- **Waiting longer than one pause for the payloads of many cuts.** Promise 25 forbids it. Such a member starts a set of its own, and abandons it once it can follow a cut.
- **Patching while the payloads arrive.** It would save one version's time, and needs jobs for payloads that the node does not hold.
- **Skipping replaced payloads.** A node already fetches only a slot's winner and the oldest payload that is arriving.

## What remains

- With 14 writes (seeds 0 to 2), the others' summed maxima were 1.26 to 1.33 times those without a fault, and one seed's up to 1.6 times. The aim is 1.2. `testing/sim/tests/sharing.rs` has one test for each of four cases, and every case must stay below 1.7. At seed 0, the others' maximum of 11.0 s becomes 15.5 s with two slow processors, which is an expected failure, 8.3 s with a slow link and 12.4 s with two paused members. At seed 1, paused members turn 11.3 s into 11.9 s. The last three came within the bound when unrelated changes reordered the random draws, so they are not fixed, and may leave it again. `8f412cc9` had dropped seed 0 after it failed, which an independent reading of the tests found. The one such push that I traced was in a burst of large payloads.
- With two processors at a twentieth, the slowest retraction on the others took 4.1 s. A simulated cancellation takes up to a fifth of a local merge, which may be the cause.
- A member at a twentieth needs 8 s to apply one patch in the simulation, and verifies few payloads meanwhile.
