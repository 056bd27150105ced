# Old records out of memory

## Problem

A year at the customer's rate is 1.1 million replacements, or 2.3 million records. With those, a node of `d9e2014f` took 1,150 MiB, restarted in 37 s and joined in 65 s,
and `list` took 16 s. [The earlier work](history-cost.md) had only made each structure smaller. By the sizes of the types, a replacement's 1,060 bytes were about 450 of records,
150 of their hash table and sort keys, and 450 of tag, history and batch. A target of 500 MiB after three years leaves under 140, less than its two records.

## Options

| Option | Why not |
|---|---|
| Compress the records in memory | Two hashes of each replacement are random, and a write's message adds to them |
| Map the log, and point into it | The derived 600 bytes stay, and a bad block is a `SIGBUS` |
| Freeze old contributions into segments of their own format | A second encoding of every rule, and a late record must thaw one |
| **Keep only which records name a key, and treat all derived state as a cache** | Chosen |

Every update was already idempotent and commutative, so replaying a key's records gives its value, with the same functions. A late record loads the value and updates it.
An append-only map (`elsa`) keeps the set's `&self` interface, so no planner changed. The simulation's cache holds 4 entries, and each of its starts goes through a snapshot.

The first plan had no snapshot, on the guess that a record could be applied in 2 µs. It takes 12, in a flat profile of cache misses, allocations and decoding. The snapshot has only the
indexes and the contributions' summaries; the few other records are applied again. Deriving `Serialize` for all of a pool would have silently dropped the policy's fields that its record encodes
separately. Its checksum is keyed with the executable's hash, so that no version number can be forgotten. It shares the indexes through `Arc`, and the log's thread, their only writer, encodes it without the lock.

## What read the whole history

Each of these would have loaded everything again.

| Reader | Now |
|---|---|
| A fingerprint of anti-entropy | Sums of blocks of 64 ids. The `negentropy` crate does not export the type that an override needs, so the protocol is implemented here, and a test compares the bytes |
| A node that holds none of a slot's last 64 payloads, as at a join | Its held payloads, the slot's rollbacks, and predecessors as far as the search goes |
| A rollback's prerequisites | The live set and the latest 1,024 retractions |
| The search for retained payloads | The records within the retention period |
| A purge, once for each of its records | One unpurged payload as a witness |
| `list`, the page, a team's removal | Indexes by time and by team |

## Measurements

[The earlier benchmarks](earlier-benchmarks.md#growth) have the table. Its times are from before the changes of the index and of a slot's evaluation below, which were measured only in memory and on a busy machine.
There, the first took a year from 281 to 205 MiB, and the second the longest hold of the lock from over 250 ms to under 100 ms.

## What failed, and what remains

- Reading the snapshot whole raised a restart's peak from 410 to 733 MiB after three years. It is now decoded from the file, which took a year's peak from 263 to 180 MiB, and its CPU time on a busy machine from 1.5 to 2.8 s.
- The first version replayed a record in 40 µs on a busy machine. Deriving each status once for a batch, a cache that fits the processor's, and not scanning a slot's 64 recent writes
  made it 1.5 times faster, together.
- The first index was a two-level tree of small vectors. Its reallocations fragmented the heap: 281 MiB after a replay against 229 after a snapshot. It is now one array with a buffer, and timestamps are not in memory.
- A rollback of all 400 slots delayed other writes by 0.4 s, because each slot's evaluation derived its 64 recent contributions. It now stops at the first held one.
- **A join misses its 20 s.** It applies every record on one core. Copying a peer's log and snapshot would take about as long as a restart, but trusts derived state, needs one executable on both, and bypasses admission.
- A node that loses an old record exits. A repair in place would need every read of the set to be fallible.
- A purge, and a join within the retention period of a pool's deletion, still read much of that pool's history under the lock.
