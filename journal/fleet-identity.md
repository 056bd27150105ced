# A fleet has an identity

## Problem

The cluster key was a fleet's only identity, and a data directory had none. Two scripts showed a loss that cannot be undone:
`shared_key_fleets_merge_after_address_reuse`, where production dialed an address that staging had taken, and `directory_of_other_fleet_purges_pool`, where
the disk of a backup test brought its purge into production although the keys differed.

[An earlier analysis](bugs/shared-key-fleets-merge-after-address-reuse.md) concluded that no rule can separate fleets. It assumed that every split must heal without an operator.
With one exception, a region that is wiped, cut off and then written to, a rule exists.

## The directory

A directory lists the fingerprints of the keys that it has had. `--previous-key-fingerprint` names the one key that it may come from.

| Option | Why not |
|---|---|
| A Boolean setting | Left in production's file, it accepts a test's directory too |
| A setting with the previous key's file | A backup test would need production's key on the spare machines |
| Only the last fingerprint | The copied directory of a backup test has production's fleet id, so nothing else would stop it. With the list, no setting returns it to an earlier key |

The test's other two directories have only the test's key. They join production if its operator names that key, which the error message warns against.

## Links

Options that were rejected on paper:

| Option | Counterexample |
|---|---|
| The identity is in the greeting | It is stale by the time the state machine sees it, if the node was empty. The simulation would not run the decision either |
| Two nodes link if their few oldest records intersect | A log that has lost its first block shares none of them, and its node would be foreign for good. So the receiver looks the named ids up among all its records, and its reply names the match |
| A random id with the first write | A new fleet that is partitioned before that write, and written to on both sides, becomes two. So does an upgraded fleet that is finalized on both sides. The id is derived instead: from the lowest node ids, or from the oldest record |
| An id at the end of the first cold start | A wiped region would be a second fleet after 6 s of isolation, without any write |
| An empty node adopts only from its own seeds | A wiped node whose seeds are dead would never rejoin. A peer that lists one of the same seeds shows the same intent |
| It also adopts from any node that lists it as a seed, once its own seeds fail | A staging node at production's former seed address would join production during an outage of staging's seeds. So that needs all its seeds to answer as empty |
| Links between empty nodes stay open after an adoption | Their ends may adopt two fleets. They stay open only for a first write, which unites concurrent founders |

The identity counts records from their arrival, and not from their fsync. Otherwise a node could adopt one fleet while another's records were on their way to its disk.
For the same reason, a node adopts nothing while one of its writes is in phase two.

The connections of shared merges are no links. Each end accepts only a node id from its directory, which only admitted links fill.

## What failed

- The first version held every accepted link until its hello. In a simulated mass join the seed then had 178 links, against a limit of 128. With at most 16 such links,
  1,000 nodes join through one seed in 9 s, and the seed has at most 113 links.
- 2 of the first 100 seeds ended in two fleets. The fault `UnknownRecord` had written one record into an empty log, which no release can do. It now needs a log with a record.
- One derived id was not enough. In seed 771000122, a fleet was partitioned while its nodes were still starting, and the two sides derived different ids. A first write now has
  3 ids. Sides that have hardly met still found two fleets, which the simulation's operator unites.
- Two sides without a common record first had to know all 8 named members. [One new node on each side defeated that](bugs/failing-seeds-of-upgrades-and-cold-starts.md).
- The identity record's timestamp of 0 put it into `mergemesh_settled_root` at once. That root now omits it.

## Limits

- A peer of wire 5 has no identity, so a fleet is protected only from nodes of this release.
- A copy of a directory with the fleet's key is a member of that fleet.
- A new fleet without a write, one of whose nodes has the address of another fleet's seed, equals a wiped region of that fleet, and joins it.

## Open

**A block-level snapshot joins its fleet** (`a_block_level_snapshot_at_a_new_address_is_a_copy`). It has its original's inode and creation time. Its device and boot id differ, but so do those of a moved disk, which must start without a flag.
