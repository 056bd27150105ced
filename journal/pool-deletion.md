# Reversible deletion, and writes that name their pool

## Problems

Found by an independent checker on fe223f3:

1. An abandoned `DELETE` arrived after the pool had been created again, and deleted it with 3 saved pushes.
2. A sole survivor had generation 1 of a pool without the deletion of generation 0, and could neither read nor delete it.
3. A deletion destroyed pushes that the other side of a partition acknowledged later.
4. Two sets of config files both got 201, and the later one was deleted without a trace.

## Which writes a deletion observed

Only those may be evicted, so the error must be one-sided. The sizes are computed, for 25,000 live contributions.

| Option | Size | Verdict |
|---|---|---|
| The deletion's timestamp | 8 B | A wrong clock, or a push made before the deletion in another partition, loses a write |
| A Bloom filter in one record | 64 KiB | 21 bits a write give 4e-5 false positives, each of which evicts an unobserved write |
| Hashes of 1,024 ranges of records | 16 KiB | Safe, but one unobserved or missing record keeps its 24 neighbors until the purge |
| **8-byte prefixes of the record ids** | 200 KB in 4 records | Exact, up to a chance of 1e-15 for each unobserved write |

Each record deletes the pool by itself, so a node that has only some keeps more, never less. A further record observes nothing: it is
small enough to accompany every write to a later pool of the name. A retry reuses the records, or it would observe newer writes.

A purge [names what it observed](write-guards.md) too. Deletions and restores carry a revision, as pins do.

With 25,000 contributions of 16 bytes on 4 local nodes (dev profile, a shared machine, one run), `pool delete` took 0.08 s, and
`pool restore` 1.35 s, or 1.6 s after a restart. A lease now rechecks all of its blobs only when the last one is secured.

## Late requests

A query parameter for the generation would need code in every route. The generation is part of the address instead, so one function
binds pushes, retractions, pins, files and waits. It costs the command line one `GET` for each write. Requiring it over HTTP would break
released clients, so only the two new calls, purge and restore, do.

## A whole survivor

A write now commits the records that it depends on: the pool's restore, the last 64 deletions of its name, a retraction's add, an
unpin's pin, and a duplicate's prevailing add. Independently, a generation implies the deletion of earlier ones, which repairs
directories that are already in that state.

A restore reuses the pool id, which the first design missed: a merge from before the deletion could finish after the restore and be
published in place of the new job's result. The driver now drops a result that is not from the pool's current merger.

## Config files

Both sets stay on every node, the earliest is served, and the summary lists the others. Refusing to serve either would take a
working model away from every reader for a mistake in one file.

## Promises

- 2 excepted every write of a deleted pool. It now excepts a purge, and the eviction of writes that the deletion had observed.
- 8 excepted every late retry after a re-creation. It now excepts only HTTP requests without a generation.
