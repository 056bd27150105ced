# Versions with a part of a write

## Problem

Anti-entropy delivers records in steps of 1,024, in id order, and peers forward each step. A node published whatever the records so far described.

## Options

| Option | Why not |
|---|---|
| Publish nothing while a session is fetching | The peers that get its steps as broadcasts, or fetch from it meanwhile, do not know that more follow. |
| Fetch in the order of the timestamps | A step can still end inside a write, clocks differ, and a lost broadcast has the same effect. |
| One record for a whole write | Records have at most 64 KB. |
| A record names the batches that it relies on | Kept. It holds for every order and path. |

## Design

A record's **prerequisites** are prefixes of write ids, in its trailing bytes. A fork's creation names the fork's batch. A retraction names the batch that deselects its team's
contributions, and the heads that have replaced its contribution. The pool's state has the named batches that are incomplete, and the publisher starts no job while there is one.
If the first version has waited, it requires what is live once the batch is there.

A retraction still takes effect: a served version with a retracted contribution is withdrawn after 1 s of the wait. The batch may have been lost with its entry node, so the wait
ends after 20 s, once the node has [every record of its peers](bugs/rollback-without-late-add.md).

## Costs and limits

- A retraction grows by 1 byte, and by 8 for each batch. Earlier releases' records name nothing, and are applied as before.
- During a heal, a pool can go unserved from 1 s after such a retraction until its batch arrives.
- A batch that is lost everywhere delays its pool by 20 s at every start.
- A rollback's target may rely on every slot, so it has [prerequisites of its own kind](bugs/rollback-without-earlier-record.md).
