# Slots on top of the observed-remove set

**Problem.** `push --replaces` was a push, a wait for the fleet and a retraction. Nodes served both deltas in between, the weight returned
to 1, two replacements of one id both stayed live, and the retraction destroyed every earlier version. Slots must be registers
with one winner, no clock, safe retries and a rollback that is one write.

## The order of writes

| Option | Why not |
|---|---|
| Last writer wins, by timestamp | A wrong clock undoes a later write |
| A multi-value register with version vectors | The vector grows with the entry nodes, of which there are 600 |
| A hash chain of heads, the longest wins | A node cannot order two writes while a record between them is missing, and a sole survivor never can |
| **(major, minor, id), from the observed head** | Chosen. Each record orders itself. A push raises `major`, and a rollback or a deactivation only `minor` |

Two attempts without a head may observe different heads. My first idea was to give them one id and take the lower order. Then a slot's
head can move backwards when a record arrives, to a contribution that a node has already evicted. So the id covers the observed head,
and heads only rise. Such a retry can undo a later write only at a node that has no record of the first attempt and none that names it.

"Replaced" needs a write that names the contribution's own write as its observed head. Anything else that is not the head is a
conflict and stays. A missing record therefore keeps bytes, and never evicts them.

## Implicit slots

A push without a slot keeps its record, and costs no memory in the slots' tables. I first made absorption permanent: any named slot of the
team that ever had the contribution disables its implicit slot. But then a rollback has no slot left for a version whose two
contributions have both moved to one named slot. Now absorption only cancels the plain add. A later write to the implicit slot
counts, and the entry node empties that slot explicitly when its contribution moves.

## Rollback

A comparison of one head for the whole pool would fail whenever any team pushed during the lease. So the client names the head of each slot
that changes, and a slot that has moved is left out. The batch is split over records of 64 KiB, and the fold applies it only when all have
arrived, so the publisher needs no knowledge of parts.

## Publishing

Merging overlapping steps into one was simpler, but makes a push wait for an earlier rollback. Instead each slot shows an override until
its step is ready, and a later write is a step of its own. Waiting only for the head would starve a node whose transfers are slower than
a team's replacements, and fetching every intermediate would multiply the bytes after a partition. A slot waits for at most two: the
head, and the oldest one that is already arriving.

The overrides were not stored, and after a start a missing head was awaited like any payload that may have been published.
[selecting-sets.md](selecting-sets.md) has what replaced the steps and the overrides, and why.

## Retention

Each check of the retained blobs visited all of them, and every new one triggered a check. That was harmless for deleted pools, but 50
replacements a minute retain 72,000 blobs. They are now indexed by expiry and by eviction order, and a check visits only candidates.

The first run of the scenario `full-disk-replacements` gave `disk_full` with four retained payloads on the disk. After a start, a pool whose
snapshot was not yet rewritten protected every blob of the node; now it protects only its own. A node that lacks space also starts its due
snapshots at once, instead of within 45 s.

## Cost

Three local nodes, deltas of 1 KB, the dev profile, and a shared machine with a load average near 50. Medians of three series of 60 writes:

| Live contributions | Replacement: acknowledged | Served | Push without a slot: acknowledged | Served |
|---|---|---|---|---|
| 160 to 280 | 5.4 to 5.6 ms | 6.1 to 6.4 ms | 5.1 to 5.7 ms | 5.9 to 6.6 ms |
| 25,240 to 25,360 | 6.1 to 6.3 ms | 7.3 to 7.4 ms | 5.8 to 8.0 ms | 6.9 to 9.1 ms |

Three other runs varied from 5 to 26 ms with the machine's load, at both sizes. A rollback reads the whole set, four times, while it holds
the entry node's state. At 25,000 live, one of 61 slots took 1.0 s (3.1 s before its plan was one pass, under other load), and one of 25,201
slots 3.3 s. That was judged acceptable for a rare command, which overlooked that it also read every replaced contribution.
[history-cost.md](history-cost.md) has the index that followed.

## Limits of the promises

Promises 2 and 45 gain the eviction of replaced payloads. Before, `--replaces` retracted them, so they were lost at once. Promise 29 loses
its limit to reachable nodes. Promise 8 gains a limit for the new requests without a head, which the design allows.

## A weight for bytes that another slot selects

Such a push first reported a weight that the other slot overrode. Writing the weight to both slots fixed that, but the push had not named
the other slot's head, so a delayed one could undo a later `activate --weight`. It now gets `conflict`, as a push without a slot does, and
the simulation no longer excuses a write to an unnamed slot.

## Equal pushes

Eight ranks that pushed one checkpoint each drew a request id, so all but the first got `conflict`. Accepting any push whose slot already
selects its bytes would let a stale node confirm a push although the client had seen a later write. A push now draws no request id, so those
that read one head are one write; with request ids, a push is a duplicate if the head is an equal write that observed the same head.

## Staging a replaced contribution

Staging makes it inactive. That first applied to a delayed retry too, which the scenario `slot-order` caught. The records of a staging
now carry a prefix of its request id.
