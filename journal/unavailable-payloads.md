# Payloads that no node can supply, and pools that cannot be merged

## Problem

An independent checker found four faults of `fe223f3` with one cause: the publisher had no answer to "this will never
arrive", and the store did not keep what the publisher had served.

| Fault | Cause |
|---|---|
| One unrepairable payload stopped all publishing, so a retracted delta was served forever | A lost published payload blocked merges without a timeout |
| After a kill, a ready node served a set without a contribution that it had published | A transfer that began under an upload's key kept that key in its trailer until the fsync, 1 to 5 s later. A packed blob was in memory only. The first version then waited just 5 s |
| A restart counted empty files as held | A final name was taken as proof, and a merge from a snapshot reads no payload |
| A pool of a newer spec kept the node unready | Readiness waited for every pool's first version |

## Options

**How long to wait.** 5 s, the old stall timeout, is shorter than a holder's restart plus the overlay's repair (16 s for a
silent host). 60 s leaves nothing of the convergence promise. Kept: 20 s without a new chunk, for a running node and for a start.

**A retraction while a published payload is missing.**

| Option | Why not |
|---|---|
| Wait the 20 s | The retraction waits |
| Omit the payload at once | Every flipped bit that coincides with a retraction would drop a contribution, although its repair takes milliseconds |
| Subtract from the accumulators, which still hold the payload | The node would publish a set whose payload it does not hold, and differ from nodes without accumulators |
| Omit it if no neighbor offers it within 1 s | Kept at first. It publishes a gap that the next second may have filled, so [the node now withdraws its version](selecting-sets.md) |

**Surviving a kill.** An fsync before each publication would put the disk on the critical path of every node. The page cache is
enough: the check of a finished transfer now writes the hash into the trailer, and a merge ends by writing the staged
packed blobs. Writing each packed blob on arrival was rejected, since that runs on threads that must not block.

**Verifying at a start.** Reading every payload takes minutes with hundreds of GB of payloads. The start checks each file's size and that its
chunk hashes combine into its hash (32 bytes for each 256 KiB), and the scrub's first pass now begins at once.

## The limits of the promises

- Promise 26 had no bound on its exception after a restart (5 s, after any kill). It now needs a lost payload and 20 s without a
  supplier. A running node may now also omit a payload, but only where it used to publish nothing at all, which broke promises
  25, 30 and 36.
- Promise 33 said that a push of retracted bytes has no effect. A side of a partition that has not seen the retraction cannot tell it
  from a new push, so it publishes it until the heal. The promise now says so.
- Promise 32 holds with deferred retractions: a replica answers `Committed` only after it has stored the record. But the guarantee's
  limit, "until it has received the retraction and merged its next version", was false for a node that defers it and is not a
  named replica. That node publishes the one merge that was running. The limit now says so.

## Queued is not unavailable

A new node on an 8 Mbit/s link published 0, 2 and 8 of 22 payloads while it received at the link's full rate. The 20 s counted from a
transfer's last chunk, and one late request cancelled the exemption for queued transfers. A lost link had the same effect on a transfer
that had waited for its turn.

| Option | Why not |
|---|---|
| Never unavailable while a holder is known | A holder that cannot read its file would block the pool forever |
| Stop the clock while any chunk arrives | So would that holder, at 50 writes a minute |
| Count only while a request is outstanding | Withdrawn requests are still answered, so a slow link has 15 s and more of them in its queue |
| Stop the clock while a holder is known and either no request has failed, or chunks arrive for transfers that began before the failure or the deadline | Kept. Those transfers are finite, and they are the only ones that can be ahead in a queue |

Holders were also sorted by latency alone, so two that supplied nothing were asked in turn, and a third never.

**A lost base.** Every write leased the base, so that one survivor can merge. A retraction then failed exactly when the node could not
replace its version. Removals now lease nothing.

## Queued at other nodes

During a saturating preload of 600 machines, without a fault, one node raised the alarm. Its log does not show the cause. A new check of the
simulation, no alarm without a fault, then failed in five of five saturated fleets. Those runs and the code gave five ways to the alarm:

| Way | Found by | Rule |
|---|---|---|
| No neighbor has a missing chunk, because the blob is queued there too | The simulation | A node reports that the blob advances in its queue, if its neighbors have every missing chunk. Others pass the report on with its age |
| A request is behind the answers to withdrawn requests, which the driver dropped unreported | The simulation | A duplicate counts as a delivery of its transfer, and ends its request |
| After one late request, the transfer waits for a window or an importer while later writes arrive | Reading | That time does not count |
| The process is paused or starved | Reading | That time does not count |
| An upload lasts longer than the timeout | Reading | The timeout starts when the offer is sealed |

| Option for the first | Why not |
|---|---|
| A fleet-wide query before each alarm | Each of 600 nodes would flood the fleet for each blob, when it is busiest |
| A neighbor answers "I am fetching it too" | Two nodes that lack a lost blob would keep each other waiting forever. An age cannot grow younger in a cycle |
| Report whenever a holder is known | Each node's first contact with a holder that supplies nothing would postpone every node's alarm |

Ending the request of a duplicate also shortened the slowest push of 60 nodes with 500 KB/s from 210 s to 140 s (one seed).
