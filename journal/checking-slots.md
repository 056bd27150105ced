# Checking slots and channels from outside

The history checker assumed that a contribution leaves a node's versions only by its retraction. With slots, a contribution leaves and
returns, and the right answer depends on an order of writes that clients cannot see: heads are opaque.

| Option | Why not, or why |
|---|---|
| Replay the product's order (`major`, `minor`, id) | It copies the implementation, and so its errors |
| Search for a linearization | Both sides of a partition accept writes, so there is none |
| Assert results only in scripted scenarios | It says nothing about a load under random faults |
| Derive a partial order from the history | Chosen |

A write precedes another only if the node that supplied the later one's head had to know it. For each node and slot, the checker keeps the
set of writes that can explain the served contribution, and each change needs an explanation that is not known to be earlier. At the end,
the explanation must be a write that no saved write has superseded. Channels use the same code, with pulls in place of versions.

Each delta belongs to one slot and has its weight. That keeps `digest-matches-set` exact, and checks that weights are inherited. It leaves
out weight changes, which the scenario `slot-weights` asserts directly, and contributions in several slots, which no fault scenario covers.

## Checks that were wrong at first

| Check | Observation | Correction |
|---|---|---|
| `no-gap` | A unit test's gap passed: the old contribution's replicas were unreachable, which excused it | A node holds what it has served, unless its disk is faulty |
| `atomic-rollback` | In `slots-random-kills`, a node published a rollback of slot 0, and 93 ms later an earlier push to slot 8 | The rollback had not written slot 8. Only the slots that it changes count |
| `atomic-rollback` | It missed the defect `partial-rollback` in one of two runs: the cluster's start counted as a recent outage of the replicas | Only an outage after the write's start excuses a missing payload |
| `documented-response` | In `slots-random-mix`, 10 pulls from nodes with flipped bits ended early | That is the documented behavior. A truncated pull is accepted only from a node that was down or has had disk errors |

The last also applies to pulls of pins, whose scenarios pull during no such fault.

## Limits

- Under frequent faults few pairs of writes are ordered, since a link counts only after 10 s without one. The scripted scenarios cover that.
- A write with an unknown outcome stays a possible explanation until a node has served it.
- `push-beats-rollback` needs both writes to name one head. If one side pushes and then rolls back, its rollback beats a single push of
  the other side, which becomes an inactive conflict. That follows from the order, and `docs/reference/slots.md` states it.
