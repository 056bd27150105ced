# Upgrades: wire 2 and disk format 2

## Problem

`fe223f3` ignores a record that it cannot decode, so it would serve a wrong set beside nodes that write new record kinds.
The releases therefore don't link, and a rolling upgrade is a partition that moves. If the first 3 upgraded nodes became
ready, they would serve a frozen state to their share of the clients for the whole upgrade.

## Which side serves

Old nodes cannot be told to stop, so they accept writes while they have 3 nodes. Upgraded nodes don't end their catch-up
while they are the minority: they serve nothing, accept no write and are no replicas. Once they are the majority, both sides
accept writes, and each later node brings the old side's writes with its disk. Failing only `/readyz` was rejected, because
clients with a list of URLs don't consult it.

## Counting the peers

Only the last option was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| Count links and rejected dials | The overlay routes around members that it cannot link with, so upgraded nodes soon see only each other |
| Dial a random sample of 32 | Each of hundreds of nodes draws its own sample, so some pass well before the majority |
| Dial every member | Hundreds of full links from each node, also in the second half of the upgrade |
| Store each member's wire version in the directory (chosen) | It changes the file `members`, so it needs a migration |

The directory counts the upgraded members without a dial. A node dials the outdated ones, 16 a second, only while they could
be the majority, and those dials end at the greeting. Upgraded seeds with empty disks know no outdated member, so a peer that
dials in with an old greeting counts too.

In `rolling-upgrade`, with 8 nodes, the upgraded nodes were ready 6.5 s after the fifth started. That is a cold start's wait,
which restarts when the majority is reached, so that the latest node's records spread first. The sixth took 4.5 s.

## The migration

Rewriting `members` in place and then `format` is not safe: after a kill between the two, the step would decode its own
output. So a step stages its files, `format` commits them, and every start completes the move. Besides the unit test, the
binary was killed by `strace` at 23 calls of `mkdir`, `write`, `fsync`, `rename` and `rmdir` in and after the migration,
and each next start completed it.
