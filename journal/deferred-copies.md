# Deferred copies of retained files

A backfill used to drop a blob once no *reachable* node held it, or the disk had refused it. [A reboot](bugs/interrupted-copy-abandons-retained-files.md) or
[a partition](bugs/interrupted-copy-loses-retained-files.md) then made the next replacement lose it.

- A failed copy is **deferred**. It has no transfer and no file, does not delay the readiness, and counts in `deleted_pending_count`.
- The node remembers the members that were down during its last search, and searches again when one of them returns or is removed. A search with no member down ends the copies that have no holder.
- A blob that no peer has listed is deferred likewise while a member is down, but is not counted: most such blobs are evicted everywhere, and step 3 of a replacement would wait for them.
- A copy that the disk has refused starts again once it fits beside the headroom. It ends if it no longer fits in the share.

## Rejected

| Option | Why |
|---|---|
| Staying unready | One dead member would keep every new node from serving for up to 7 days |
| Becoming unready again when a copy resumes | A heal would take all new nodes out of service at once |
| Keeping the transfer | Its partial file takes space that no write can evict, and its record of absence cannot tell which members have answered |
| A periodic search | Each new node would flood the fleet for days while one member is down |

## Costs

- A listed file that its holder has evicted stays pending while any member is down, at most for its period.
- A resumed copy starts from its first chunk.
- A new node saves no ages while it has deferred copies, so that a restart repeats its search. Such a restart also restarts the periods of its files.
- A node that had saved ages [discards them](bugs/restart-forgets-deferred-copies.md) when it defers a copy, with the same effect.
