# Pins and restores that change nothing

A `pin` of a live pin, an `unpin` of a removed one and a `pool restore` of an existing pool succeeded without a record. A delayed request for the opposite
then still named the current revision, and [undid them](bugs/delayed-write-undoes-repeated-pin-or-restore.md). Such a command must store something, and its retry must not.

| Option | Result |
|---|---|
| The client names the next revision | Rejected. If that pin is delayed past an `unpin`, it equals a repin. The same holds for a restore and a deletion |
| A repeated pin stores an `Unpin` that spares every team | Rejected. A delayed unpin still removes the pin at a node that lacks this record |
| A repeated deletion stores the next revision | Rejected. It would beat a concurrent restore, and end the purges of its revision |
| A new record kind | Not needed against delayed requests |
| The request names a head, which is derived from the records | Chosen |

The head of a pin's name covers the revision and the state of each of its digests. A pool's covers its revision and the time of its latest deletion. With the current head:

| Request | Stores |
|---|---|
| A pin of a live pin | A `RepeatPin` of the next revision |
| An unpin of a removed pin | An `Unpin` of the next revision. It lists each team with its earlier revision, so a concurrent repin survives |
| A restore of an existing pool | A `RestorePool` of the current revision |
| A deletion of a deleted pool | A later `SoftDeletePool` that observes nothing. The retention starts again |

With another head, a request is a duplicate if the state is what it asks for, and else a conflict. Every record keeps its meaning, and across a partition the side that keeps data wins.
3e43869e refuses unknown parameters, so nodes list heads only in a finalized fleet.

A duplicate `pool create` stores [a `RepeatCreation`](bugs/delayed-deletion-undoes-duplicate-creation.md), whose sequence is part of the head.

## Concurrent repetitions

A repetition first was a `Pin` of its team. An unpin of its revision then [also removed](bugs/unpin-removes-concurrent-repin.md) that team's pin of the same revision on the other side of a partition.

| Option | Result |
|---|---|
| A repin skips many revisions | Rejected. Two concurrent repetitions still have one revision |
| An unpin names the records that it has observed | Rejected. Two attempts of one request can have two records, and the unobserved one would undo the unpin |
| A repetition names its request, and counts as a team of its own | Chosen. `Unpin` keeps its format |

An unpin must name every repetition, and a job may repeat a pin for years. So a pin's state must forget repetitions.

| Option | Result |
|---|---|
| Forget each one after 128 revisions | Failed. An unpin that was further ahead [removed a pin that it had not observed](bugs/unpin-after-repetitions-removes-pin-of-other-team.md) |
| A team's first pin is also a plain `Pin` | Rejected. Its later repetitions would keep the bound |
| A repetition names those that it has observed, and only such a one is forgotten, after 128 revisions | Chosen. An unpin names the recent ones too, so a node that lacks a superseding record still removes them |
