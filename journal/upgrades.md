# Rolling upgrades

## Problem

Up to d9e2014f, a release did not link with the one before it, so an upgrade was a partition that moved. In the last one, a canary
served nothing, 16 of 32 nodes were ready at the midpoint, 12 served a retracted delta, and going back needed a wiped disk.

## What failed: letting the larger side serve

Upgraded nodes stayed unready while they were the minority. Their links were no fair sample, since the overlay routes around members
that it cannot link with. So the directory stored each member's wire version, and a survey dialed the outdated members, 16 a second.
Partitions, replaced members, nodes that went back, empty nodes and slow regions each made that count wrong, and each got a special case. No count could bring a
retraction to the other side. The survey is deleted, with its reproductions. One rule remains: empty nodes start no fleet beside a peer that they can't link with.

## Chosen: link, and finalize

Wire 6 only appends, and new record kinds wait for a `Finalized` record.

- **One filter.** `Context::emit_effect` drops appended messages on links with wire 5. A filter in `Links::send_message` would have missed the
  transfer code, which emits its messages directly. The filter lists the old kinds, so a new kind is safe without an entry.
- **Who blocks the finalization.** The directory's wire versions would need no query. But a member that is down or cut off may have
  gone back since its entry was written, so every member must answer a query that only this release knows, or be removed. A node that goes back between
  its answer and the record's arrival is refused like any other outdated node.
- **The record precedes format 5.** In the other order, a crash would lock in a node of a fleet that was never finalized. The state machine gets the record
  only after both, and a start completes the change, which also covers a record that d9e2014f has stored and ignored.
- **The release name is the Cargo version.** A commit hash is missing in a source archive, and a hash of the sources has no order.

In `rolling-upgrade-32`, 32 nodes of d9e2014f were upgraded one at a time under writes, and the first went back at the midpoint. No running node failed `/readyz`,
which was polled every 0.2 s. All 123 writes were acknowledged, and a wait for the fleet completed for a retraction and a push after each restart.

## An outdated node that returns

A restarted one never catches up. One that was only partitioned stays ready, and would serve retracted deltas for good. Its code is fixed, so only its inputs can stop it.

| Option | Result |
|---|---|
| Refuse it in the greeting | It logs a warning, and serves on |
| Keep sending it records | It would be a replica and a source for catch-ups without knowing the new kinds |
| Send the finalization under each pool's id, and close (chosen) | d9e2014f withdraws a pool at a record of an unknown kind. This release ignores the id, so the same disk serves again after the upgrade |

Only former members get those records, since another fleet with the same key may have equal pool ids. d9e2014f still answers 200 on `/readyz` with withdrawn pools,
which no message can change. The scenario `outdated-node` runs this against the real binary.

## The migration

Rewriting `members` in place and then `format` is not safe: after a kill between the two, the step would decode its own
output. So a step stages its files, `format` commits them, and every start completes the move. Besides the unit test, the
binary was killed by `strace` at 23 calls of `mkdir`, `write`, `fsync`, `rename` and `rmdir` in and after the migration,
and each next start completed it.
