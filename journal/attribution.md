# Attributing writes

## Problem

In a trial with 40 fine-tunes, nobody could tell who had retracted a delta or moved a channel, or why. A `Retract` has a team, but a slot write, an unpin and a deletion
have no actor at all. The token's id was only in the entry node's log, which goes with that node.

## Options

No option was timed. They were compared by reading the code that each would affect.

| Option | Why not, or why |
|---|---|
| Bytes after the operation | Several kinds already end with optional details, which are told apart by whether they decode. More bytes would be misread as those |
| A second record that names the write | It doubles the record count, and anti-entropy may deliver either alone |
| A field in each kind | A new kind for each of 15, and a second path in each decoder |
| **An envelope around any kind** | One record, and only `Record::get_operation_bytes` knows of it. Chosen |

The envelope is added after the last plan, just before phase two, and only to records that the node has not stored. So no planner, write id or head sees a message, and a
retry with another message or token is a duplicate.

## What the envelope met

- Four decoders outside `record.rs` skipped the timestamp themselves: a staging's details, a batch's position, a rollback's prerequisites, and the choice of the smallest deletion.
  A random scenario of the simulation now attributes four of five attempts, each to another author, so its oracle covers them.
- The first guess was to put the author on every record. A push to a slot would then be two entries, and an admin's retraction two. Now only the records that describe a write
  best have it, and the others an envelope of 34 bytes without an author, which tells them from the records of an earlier release.
- Batches, deletions and policies fill a record up to 64 KiB. Lowering their limits would have changed which writes are accepted, so an attributed record may be 2 KiB larger instead.
- 5,000 retractions with a message of 1 KiB each exceed the 4 MiB of a `Commit`. A retraction must not be refused for its message, so actors are added first, and messages while there is room.
- The action is stored, since records don't show it: an activation, a reweighting and a push of known tensors all write one `WriteSlots`.

An unfinalized fleet refuses a write with a message. Dropping the text would lose input silently.

## The listing

It reads a pool's records by (time, id) in batches, and keeps nothing. That key is the cursor, so it is valid at any node. A filter may match few records, so a request ends after
16,384 of them, and clients continue. An index for each filter would make that faster, but would be state for each past record.
