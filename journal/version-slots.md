# The slots of a version

A set digest covers contribution ids and weights, so it cannot say in which slots a version had them. A rollback and a fork need that.

## Design

- The publisher keeps pairs of 8-byte prefixes: a contribution id and a slot's hash. A merge job has those of its set, including predecessors that stand in.
- A history frame ends with their difference. A write that changes slots and not the set starts no job, so the next frame also amends its predecessor.
- A pinned manifest ends with the pairs. A name therefore keeps its slots, and `manifest_hash` carries that choice from a plan to its request.
- A pin or a promotion has no plan, so `slots_from` names its source. The node refuses if that name no longer has the digest.
- For a digest, a node reads the served version, its history, a pin, and then asks the fleet. It asks only if a contribution has had several slots.
- Without pairs, `assign_slots` eliminates the slots that other contributions need, leaves a live contribution where it is, and otherwise refuses.

## Rejected

| Option | Why not |
|---|---|
| Slots in the digest | Changes every digest, and the seed of DARE |
| Replaying the records by their timestamps | Clocks would decide, and a version of one side of a partition matches no moment |
| A new version for each change of slots | A second owner's push would add a sequence number and a merge |
| Pairs in the pin's record | A record has at most 64 KiB |

## Cost

16 bytes for each live slot in memory, in a pinned manifest and in a segment's first frame. Each version copies and compares the pairs once.
A variant has a second frame and fsync. An ambiguous version of an earlier release needs a manual step before its rollback or fork.
A restart loses the amendment, so the last version keeps [only the pairs that the next one has too](bugs/restart-forgets-slots-of-digest.md).
