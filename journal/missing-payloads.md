# Telling a missing payload from a lost one

## Problem

A node took "my neighbors have not supplied this in time" for "it is gone". It then [emptied a slot](bugs/partition-during-transfer-empties-slot.md),
[dropped a published contribution](bugs/damaged-payload-dropped-in-partition.md) or [answered `version_gone`](bugs/large-fleet-reports-retained-payloads-gone.md).

## The search

[docs/internals/distribution.md](../docs/internals/distribution.md#searching-for-holders) has the rule. It is one question over the existing fleet-wide query, which the state machines answer.

| Option | Why not |
|---|---|
| A longer timeout, or more random dials | Neither shows that all nodes were asked |
| Wait for members that are marked down | One dead machine would stop a pool for 7 days |
| Omit a payload whose holder answers but does not deliver | That holder publishes it, so nodes would disagree. A holder that cannot read its file stops holding it |
| Every node searches for itself | A lost payload would cost 1,000 floods, which the rate limit spreads over 20 s |
| Every replica of a write searches for what it leases | Built first. With a lost base, 200 simulated nodes started up to 100 searches a second, and few completed. Only the entry node now searches at once, and only for what the write brings back |
| A node's chance to search grows fourfold every 400 ms, a search postpones the others', and its result is flooded | Kept |

## The predecessor

| Option | Why not |
|---|---|
| Keep what the node served last | Nodes with different histories would disagree for good |
| Treat the predecessor as live in the records | Whether a winner is unavailable is not a function of the records |
| Give each predecessor the 20 s | Three evicted ones would exceed the 60 s of convergence. The winner has had that time, so a complete search is enough |
| Fetch all predecessors at once | A new node would download a day of checkpoints to use one |
| After `n` unavailable values, fetch the next `n * n` | Kept. The first predecessor is fetched alone, and 676 evicted ones take four searches |

The publisher's existing holds keep the predecessor: `Hold::Publisher` during its transfer, and `Hold::Version` afterwards. A contribution that was deactivated after its
replacement is skipped like a retracted one, [unless the node serves it](bugs/kept-predecessor-empties-slot.md). Treating it as the slot's deactivation would remove the contribution before it.

## Tests

`testing/sim/tests/missing_payloads.rs` loses payloads far more often than the ordinary seeds, of which the first 150 pass with an emptied slot.
Its runs fail with `NoSlotGap` if an unavailable winner empties its slot, and they fail if a timeout alone counts as a loss.

## Costs

- A node without 2 peers, or with a holder that does not deliver, publishes nothing new for a pool whose published payload it has lost, and [reports that](bugs/paused-pool-without-alarm.md) after 30 s.
- A member that has just died delays `version_gone` and an omission until it is marked down. A write that waits 30 s for that is refused.
- A search costs a message on every link, and one for a request is repeated about every 2 s while the request waits.
- A slot can return to a contribution from before a retracted one, if a later winner is unavailable.

## What remains

The side of a partition with 3 or more nodes is a fleet of its own once it has marked the others down. If none of its nodes holds a payload, it omits that until the heal.
