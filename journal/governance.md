# Policies, team-wide writes and forks

## Problem

In a trial with real fine-tunes, one team's weight of 1,000 took another team's loss from 0.81 to 4.76. The team undid each of an admin's
corrections, and removing it took 34 retractions and 22 versions. Finding one diverged delta took 11 pulls, and trying another recipe took
an export of 7.5 GB.

## Policies

| Question | Options | Choice |
|---|---|---|
| Where it is checked | In the fold, so that it holds across partitions; at the entry node | The entry node. In the fold, a late policy would remove acknowledged writes and change digests |
| The register | One for each rule; one for the whole policy | The whole. Two admins' rules could combine into one that neither wrote. The loss of a concurrent change is shown as `conflict` |
| What is exempt | Plans marked as duplicates; plans without a new record | The second. A team's push of another team's bytes is a duplicate, but makes it an owner with a live slot |
| What `max-live` counts | Contributions; slots | Slots. With contributions, a team could select one delta in many slots, and then replace each |
| Concurrent pushes | Count stored records only; also the writes in phase two | The second, since a script's parallel pushes go through one node. Across nodes it would need a lock |

Promoters may move any channel. As a mere restriction, the rule would let nobody but admins move a channel that another team had created.

A node knows a norm only after the upload. The client could compute it first, but that is a second pass over every delta. It reads
every 32nd chunk instead, and makes the whole pass only if that estimate exceeds the limit.

## Norms in the add record

A record kind of its own would cost about 280 bytes of memory for each push, a quarter of a replacement's. A second variant of `Add` and of
`Stage` would double every match on them. The norm and the parent follow the operation in the same record instead, in 8 bytes without a parent.

## Team-wide writes

A new record kind that retracts many payloads would have needed its own case in the deferral of retractions, the backlog of a full disk
and the oracle. The write is a batch that empties the team's slots, followed by ordinary retractions. The batch gives one version even if the
records arrive apart, and gives `--wait` one id.

## Forks

A fork could refer to its source's records, but a purge or a retraction there would then reach it. It copies the adds instead, with their
timestamps, so owners keep their order and every attempt writes the same records. The creation is the commit's last record, so a
node starts the pool with its content. A request id would make a repeated command a conflict; the client fixes the generation instead.
