# Pins and old versions

## Problem

A result is reproducible only if its digest can be fetched later, from any node. At 50 writes a minute no node can keep
every model, and a retraction must still delete its payload.

## A pin keeps the model, not the payloads

Keeping the payloads would cost the whole set, and would keep retracted deltas on every disk. The model file is one blob,
and takes the existing write and distribution paths.

The element of the pins' observed-remove set is (name, digest). With the name alone and a lowest-timestamp rule, a healed
partition would change the meaning of an acknowledged name, and an unpin would remove a pin that it had not observed.
Revisions keep a retry from undoing an unpin. They do not cover a retry of `version=latest`, which resolves to a new
digest, so a name that was unpinned needs an explicit digest.

## A retraction ends an unpinned version at once

Serving a cached file until it expires would make the answer depend on the node. Ending every request would break resumed
downloads and Hub clients, which resolve `latest` and then fetch by digest. So only those two get the cached file, for 60 s.

The cache holds only files that a client requested. Keeping the last 8 publications would cost 80 GB for 1,000 nodes with
10 MB models on one machine.

## Deriving from the accumulators

Holding the merge lock would block publishing for a whole pass, and a full copy would double the accumulators' memory.
Each tile carries the set that it describes, so a derivation copies one tile at a time and applies that tile's difference.

Release build, 3 nodes, `ties` at density 0.2, 100 live deltas of 10 MB, 2 merge threads, on a 32-core virtual machine
with a load average near 140. Each time is one `HEAD` of an uncached version.

| Deltas of difference | Times |
|---|---|
| 1, 2, 3 | 30, 29, 34 ms |
| 10, 11, 12 | 92, 37, 45 ms |
| 30, 31, 32 | 102, 83, 73 ms |
| 50, 51, 52 (direct merges of about 50) | 111, 117, 95 ms |

With 25,000 live deltas of 256 bytes, a node that had never published a version fetched and checked its manifest in 209 to
250 ms, and derived its model in 82 to 107 ms. 3,120 publications that led to that set took 1.9 MB of history.

The median time from a retraction's request until it is served, alternating 20 or 30 retractions without and with
back-to-back derivations on the same node:

| Variant | Without | With |
|---|---|---|
| The run above | 64, 62, 52 ms | 76, 72, 70 ms |
| Each chunk waits up to 20 ms for a running merge (development build, 60 live, load average near 300) | 67, 55, 47 ms | 80, 89, 76 ms |

The guess was that a preempted derivation holds a tile's lock. The run without the wait timed out under the second row's
load, so the wait's own gain is unmeasured, and a delay of 10 to 35 ms remains on a saturated machine. The wait stays
because it is bounded and costs only the derivation's time.

`mergemesh-bench pull` times a push into a 200 MB model while the node derives old versions back to back. With 8 cores for each
node on a busy machine, the medians of seven runs, without and with derivations, were 66 and 45, 90 and 90, 132 and 82, 62 and
49, 82 and 90, 78 and 64, and 77 and 73 ms: no delay beyond the noise. Two earlier runs had 105 and 100, and 60 and 151 ms; the
second may have been the stall that [write-latency.md](write-latency.md) describes.

## A vacuous check

`no-lost-pin` first had no case in the restart scenario. The scenario pauses nodes before it kills them, and the checker
excused every pull that followed a pause. It now excuses only pauses that end without a restart.

## A pin links the merged model

A promotion of the served 1 GB version took 9.1 s and moved 2 GB between three nodes that all had those bytes. The entry node copied
and fsynced the model, and only then did the replicas fetch and fsync it.

| Option | Outcome |
|---|---|
| Each node copies its own model | No transfer, but a write of the whole model. It is the fallback where a file system has no hard links |
| A reflink | Only some file systems have them |
| A hard link | Chosen. A model file and a stored blob have the same format. A merge already refused to overwrite a file with two names, and eviction now does not truncate one |

The link is verified before it counts as held, since a merge reuses chunks without reading them. It is synced through the merge's own
descriptor, which has seen every writeback error, so it need not be read back from the disk. The entry node now syncs together with the
replicas. The promotion takes 0.74 s and moves 662 bytes; the link and the concurrent sync were measured only together.

A link needs no space, but is admitted like a copy: it keeps the next merge from freeing the old model, which the reserve counts on.
A node that learns of the pin before it has merged that version begins to fetch it, and links its own model as soon as it has one.

## The cache of derived models

A `HEAD` of `latest` put the served model into the cache, where it evicted a larger derived one although it costs no space. Eight
overlapping readers of one digest then caused eight derivations and eight files. The served model no longer counts, and an evicted
entry keeps a weak reference, so a file that a download has open serves new requests.

A variant from `with` or `without` was known only to that cache, so its digest was lost a minute after a large pull. Keeping
descriptions in memory for longer would still lose them at a restart. Variants now have a version log of their own beside the published one.
