# Selecting the set that a node publishes

## Problem

Independent checks of `e6447fa` found five ways in which a ready node served a set that it should not. The publisher had three
mechanisms: steps with an override for each slot, a list of awaited payloads, and a flag for the catch-up. Each fault lay between them.

| Fault | Cause |
|---|---|
| After `pool restore`, nodes served the bare base and partial sets | Only the catch-up filled the list of awaited payloads |
| After a restart on a full disk, a slot was empty although the node held its old contribution | Overrides were not stored, and a first version could omit what the disk refused |
| Retracting a replaced contribution emptied its slot | A step counted a retracted payload as settled, also when a later step existed |
| `--wait fleet` succeeded for a second rollback while a node served a set that was never a version | Each batch was a step of its own |
| A channel answered `catching_up` after a restart during its move | Only a running process knew the previous version |

## Design

`select_value` in `publish/selection.rs` is a pure function of one slot's writes, the states of their payloads, and the last version.
A push without a slot has an implicit one, so it needs no other path. A start and a restore differ from a running node in one input:
which contributions are required. `publish/slots` caches the decision, and reevaluates only the slots that an event concerns.

Only the last option of each table was built. The others were rejected by reasoning.

**Which slots to evaluate.**

| Option | Why not |
|---|---|
| All, before each merge | A new node with 50,000 missing payloads would evaluate 50,000 slots at each arrival |
| Those that are unsettled and that the event names | Kept. Slots interact through one boolean, whether rollbacks are blocked. Only its change reevaluates every unsettled slot |

**Finding an earlier contribution.**

| Option | Why not |
|---|---|
| Walk the slot's whole history | A node that holds none of it would visit every past replacement |
| Remember the heads as they arrive | That is the override again, which a restart loses |
| Index each slot's 64 highest writes and its highest deactivation, and add the last version's contribution | Kept. The index does not depend on the order of arrival. A held contribution that is older and was not in the last version is not found |

**The last version after a restart.** Without it, a full node could not tell a slot that it never had from one that it has lost, and would
stop the pool for both. A new file for each publication needs space on a full disk. The version history already has the set, so a start
reads its last entry. It does not say when a slot was last empty. So the start assumes the latest moment that the records allow: now for
a slot that the version lacks, and otherwise the latest earlier write whose payload is not held. The history is not fsynced. After a power
loss it may be older than the last version, which matters only if the disk then also refuses a payload that the loss took.

**Successive rollbacks.** A rollback that only empties one slot has the records of a deactivation, which must not wait.

| Option | Why not |
|---|---|
| The second rollback repeats the writes of the first | It would compete with concurrent deactivations of slots that it does not change, and its size would grow with every earlier rollback |
| A new record kind | Every reader of batches would need both kinds |
| The last 8 bytes of the write id mark a rollback, and all unpublished rollbacks wait for each other | Kept. It needs no order between rollbacks of different slots. A rollback that `e6447fa` wrote is unmarked, but a start waits for all its payloads anyway |

A rollback also leaves unchanged a slot whose earlier push a node is still fetching. The node publishes the rollback at once, which is
right for each slot, but the set is not yet the target. So `--wait` for a rollback also waits for the writes that the node had stored before
it. A node that lacks such a record altogether cannot know that, and has the target only after its next reconciliation.

**A retraction while a served payload is missing.** The node used to omit that payload after 1 s without an offer, which published a gap
without an alarm. It now withdraws its version after 1 s. If every copy is lost, the whole fleet therefore serves no `latest` for up to
20 s after a retraction. Pins and channels are not affected.

## Tests

`publish/slots/tests.rs` runs every history of up to 5 events, from 16 kinds and two initial states, through real records, and compares each
version with a model that has no cache and no records. The simulation's oracle checks the same rules, with restarts, restores and full disks.

With the previous publisher, that oracle fails 46 of the first 300 seeds, and 41 of 300 with `--faults withheld-chunks,withheld-payload`.
Three of those 41 are a rollback that was published without another. The old oracle accepted these runs because it shared the special cases:
it excused any omission from a first version on a faulty disk, and expected nothing of a restored pool or of a channel after a start.
