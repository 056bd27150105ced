# The cost of replaced contributions

## Problem

A month of the lab's pushes is 100,000 replacements in 40 slots. After those, a rollback held the node's lock for over a second, an id
prefix cost 2 CPU seconds, and each replacement kept 1.8 KB of memory. A rollback and `status --fleet` visited every contribution that
the pool ever had, and the command line expanded a prefix from the whole listing.

## Time

The set now indexes its live and inactive ids, each team's counts, and its last 32 adds. Every record already compared the statuses of the
contributions that it names before and after, so the index is updated there. A prefix needs no new parameter: listings are in id order, so
one page of 5 from the id before the prefix has its matches.

| Node CPU time with 100,000 replacements, optimized test build | |
|---|---|
| A rollback of 40 slots | 15 ms |
| `deactivate` with a prefix | 7 to 9 ms |
| `status --fleet` | 2 ms |
| `list`, which returns all of them | 0.9 to 1.3 s, in pages |

## Memory

| Change | Bytes saved for each replacement, from the sizes of the types |
|---|---|
| A history keeps a write's order, action and weight, and shares its slot's key. The rest is decoded from the record | About 490 |
| Batches are indexed by a prefix of their write id, and their keys are decoded on demand | About 100 |
| A payload with only an unretracted revision 0 has no element entry | 75 to 130 |
| A record's id and bytes share one allocation | About 64 |

Resident memory after a restart was 1,216 bytes for each replacement with the first three, and 1,060 with the last and with boxed histories, norms
included. Sort keys that point to their records would save 64 more, but anti-entropy would then follow a pointer for every key that it hashes.

## The wait of a rollback

Each round of `rollback --wait fleet` decoded every record under the node's lock. The record set now keeps each pool's root and latest key, and subtracts only the
records after the cutoff. After 300,000 replacements on 3 nodes, in one run each on a busy machine, the command took 0.5 s in an unoptimized build against 1.8 s in `d9e2014f`.
The other nodes took 0.0 CPU s against 0.3 to 0.4, and another pool's push 8 ms against 220 ms. The entry node's remaining 0.5 CPU s has not been profiled.
