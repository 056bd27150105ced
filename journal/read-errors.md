# Read errors are not damage

`read_blocks` gave zeros for a block with EIO, and every caller then saw a checksum mismatch. So 3 s of read errors at a start emptied the record log, replaced the node id, or forgot the members.
The node cannot tell a bad sector from storage that is away for a moment, and must survive both: the first for good, and the second as the sole survivor.

## Options for the record log

| Option | A passing error | A bad sector | Verdict |
|---|---|---|---|
| Fail the start | Safe | The node never starts, and a sole survivor loses every record for one block | No |
| Repeat the read for some seconds, then go on as before | Safe only for those seconds | As before | Not alone |
| Keep the file in place, and append after its end | Safe | A failed fsync still needs a rewrite, which would drop the blocks | Only until the first rewrite |
| Give the file a second name before any rewrite, and read it again | Safe | One stale file stays | Chosen, after 10 s of retries |

Keeping the file was not enough. A node without its records is like one with an old disk, and two further things relied on the log:

- **The cold start.** Three nodes on one storage system all start without records, form a majority, and are ready without the pool, or with a push whose retraction is unread. Such a node now needs a peer that has caught up, and [counts toward no peer's majority](bugs/unread-log-counts-in-majority.md).
- **Orphans.** A payload that no record names is deleted 60 s after a start. It now has the hold `UnreadRecords`, as has [one that the known records remove](bugs/unread-block-deletes-payloads-of-survivor.md).

Both last for as long as a kept file has an unread block, also across restarts. A mark that ends them after one catch-up was rejected: the peers may have been empty nodes.

## Every reader of a stored file, other than payloads

| File | What an I/O error did | Now |
|---|---|---|
| `records.log`, at a start | A rewrite from the readable part | See above |
| `records.log`, in a rewrite | Skipped the record, and replaced the only log | The rewrite fails before its rename. After 60 s the node exits, and the next start keeps the file |
| `records.log`, for a request | An exit after two failures | 10 s of retries first. They still hold the state's lock |
| `records.snapshot` | Ignored; the start applies every record | Unchanged |
| `node-id`, `members`, `key-fingerprints` | Taken for damaged, and replaced | 10 s of retries, and then the start fails |
| `retention` | The periods start again | Unchanged; it only keeps files longer |
| A segment of the version history | Its versions stayed unknown until a restart, its sequence numbers were used again, and a full `copies/` deleted it first | It is read again at each lookup, the next version skips its numbers, and it is deleted last |
| The last sequence number of a pool | Taken for 0, so that the next version could truncate segment 1 | The merge fails, and is repeated |
| Snapshots of sums, patches, models, and the client's caches | Deleted, and computed or downloaded again | Unchanged, since none is the only copy of anything |

A scrub still rewrites a log with an unreadable block if it can read every record elsewhere, that is from memory. The new file is then known to be complete, and a bad sector is repaired.

## Costs

- A bad sector in the log delays one start by 10 s, and leaves a file of the log's size until an operator deletes it. If every node has one, a start of the whole fleet needs `--whole-fleet-start`.
- A bad sector in `node-id`, `members` or `key-fingerprints` stops the node until that file is deleted.
- With `--whole-fleet-start`, a node serves what it could read, and adds the rest when it arrives.
- While a history segment is unreadable, a lookup of an unknown digest at that node or a peer gives [`internal`](bugs/unreadable-history-gives-version-not-found.md).
