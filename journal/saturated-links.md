# A slot that is replaced faster than a link carries it

## Problem

With a 2 MB replacement each second and a link of 4 Mbit/s, a real node still served the first push after 50. In the simulation, a slow node and a
slow region of 8 missed 112 to 119 of 120 pushes. A slot already kept its oldest arriving transfer, so the first guess, that every transfer is dropped, was wrong.
The node also requested every winner. A requested chunk takes the link even if its transfer is dropped, and a late one was requested again,
so the kept transfer waited in a queue that only grew.

## Options

| Option | Result |
|---|---|
| The sender drops the queued chunks of a dropped transfer | Not built: its socket buffer holds several payloads, and the previous release would not do it |
| Fetch one payload of a slot, ignore offers and end the subscriptions | 36 to 117 missed pushes |
| Also repeat a request or import as a backup only after a longer silence | Up to 61 for the node and 85 for the region |
| Also keep a skipped payload deferred until it is collected (chosen) | 4 to 8 for both, which is the minimum for a transfer of 4 s |

A trace showed the last cause: a skipped payload left its slot's backlog, resumed for the second until its deletion, and requested all its chunks.
The longer timeouts were not measured without that fix. The last two rows are pushes 91 to 120 of one seed, in `lag_tests.rs`.

Each importer of a region fetches only its stripes, so they must select the same payload. A node therefore keeps the newer transfers deferred instead of
dropping them, hears its neighbors' announcements, and selects the payload of which the region has most.

## Remaining costs

[Later changes](payload-order.md#slow-nodes) address the first and the third.

- The requests of the 2 to 3 s before the saturation still arrive. They took about 25 s of the simulated slow node's link.
- A payload that a write waits for is never deferred. If the slow region is the only other one, writes are acknowledged at its rate.
- In one model run of real nodes at 4 Mbit/s, a slow node served push 0 until push 30, and was then 5 to 9 behind. A slow region of 3 among 9 nodes without
  latency served push 8 after 60 pushes, which is no better than before. The likely cause, not confirmed, is that writes select its nodes as replicas, since no
  region is nearer. In the simulation the slow region is not the nearest.

## A payload that waited for itself

Two writes of a slot may name one payload, so the slot's backlog listed it twice. A saturated node selected the first entry and deferred the second, which was the same transfer.
It never completed, so the node stayed saturated. Simulation seed 720000934 found it. The selected payload is now never among the deferred ones.

## A slow region that is the only other one

Every write needs a replica there, and a replica defers nothing. [Back-pressure fixed it](bugs/slow-second-region-stalls.md). These earlier attempts are single runs of a test in `lag_tests.rs`, whose link carries 15 payloads in 60 s.

| Variant (none was kept) | Pushes missed after 60 s | Acknowledged by then |
|---|---|---|
| Unchanged | 55 to 59 | 3 |
| A: a saturated replica defers the uploads of other regions like any payload of their slot, and reports them as queued | 38 | 4 |
| B: no hedge for 10 s while all other regions are slow, and a replica leaves a slot's payloads to the importers | 48 to 54 | 6 |
| A and B | 7 | 13 |
| A and B, but the oldest write is never deferred | 32 | 12 |
| A and B, rewritten on top of [other changes](first-burst-with-a-slow-node.md) | 59, and 5 to 11 from 80 s on | 1 |

So there is a second cause: a queued replica counts as stuck, each write adds the region's other nodes as hedges, and each of them imports the whole payload once the offer has ended.

A and B make the region advance, but the start is fragile, since the hedges begin before the region knows that it is slow. The skipped writes also wait until the load ends, and then compete: 3
were acknowledged in the next 60 s, and the oracle's limit of 180 s for an answer failed. At the link's full rate they would need 6 minutes. The test can thus pass only if a skipped write
is acknowledged in one region, which weakens a promise, or if the entry node refuses a team whose writes queue for their second region. The latter, with B, was built later.
