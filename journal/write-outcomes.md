# The outcome of a write, and writes that change nothing

Seven bugs had two causes. A wait compared some state with what it expected, by a separate condition for each kind of write. And a write that changed nothing stored nothing.

## One outcome

`ServedPool::get_outcome` in `crates/protocol/src/outcome` gives pending, served, superseded or lost. A client's wait and the selection of `latest` only list writes.

"Superseded" needs to know whether the slot's head descends from the write. A slot indexes only its 64 highest writes.

| Option | Result |
|---|---|
| Any write that has observed this one | The earlier rule. The observer may have lost too |
| Refuse beyond 64 later writes | A wait across a long partition would fail for a write that has won |
| Index each slot's lost branches | It changes the snapshot's format, and needs the ids of all observed writes |
| Follow `observed_head` from the head | Exact, but it reads one contribution's records for each later write |
| **The same, from the first `major` after the write that has only one write** | Chosen, beyond 64 later pushes. Every chain passes through that write, so the cost follows the concurrent writes |

The last option assumes that the node has the concurrent writes of that `major`. A wait for one node therefore synchronizes first, and in a wait for the fleet their holders answer too.
The chain's links are in each contribution's derived history, so no stored format changes.

Two writes that make the same change to the same head are served together, but [only the observed one is superseded](bugs/wait-succeeds-after-equal-write-is-undone.md). A push without a slot is the first write of its implicit slot.
The records don't show whether a push of the same tensors to a named slot has observed it, so that counts as a descendant.

The first id of such a push named its record. It failed on real nodes, since attribution changes a record's id after the plan.

### With the previous release

A node of `3e43869e` answers by the earlier rule. So until the finalization, a wait ends with a second question that only compares the pool's records up to that moment.
The asking node then has every concurrent write, and its own outcome decides. A wrong clock on the other side can hide such a write.
A wait that a node of `3e43869e` runs is only as good as the answers of the upgraded nodes.

### The property test

`write/plan/slots/tests/waits.rs` runs the real planner and publisher on four nodes, with random requests, deliveries and merges, before, during and after a partition.
After each step it compares every wait with a model that searches all writes. After the convergence, each failure needs a cause that the model confirms.

It found four bugs in the first version of the outcome:

- A write stayed pending for good if the head's chain began beside it, at the slot's initial head.
- A deactivation succeeded while the node still served a concurrent push that had been retracted.
- A pin stopped waiting for a slot whose new head had arrived without its add.
- Two attempts of a team's retraction had different batches, and the wait checked only one. The earlier code did that too.

## Writes that change nothing

A push or an activation stores [a repetition](bugs/duplicate-push-undoes-simultaneous-rollback.md), once the fleet is finalized. An activation without `head` and `request_id` may be a retry, so it stores none if the policy would refuse it.
A repeated push without those, or without a slot, stores none. It never selects a known contribution, so it has the same result before and after a delayed removal.

A rollback asserts every slot.

| Option | Result |
|---|---|
| Write each unchanged slot again | A pool above 20,000 slots could not roll back. It misses empty and new slots, and could beat a concurrent deactivation of any slot |
| A digest of the rollbacks, like that of the deactivations | It changes the snapshot's format, and replicas need a new topic to report a rollback that the entry node lacks |
| **One more write, to a slot that selects nothing** | Chosen. Its head is part of each client's head, and the existing topic for a slot covers it |

A rollback must name the head of that slot, even if it changes nothing. Otherwise a node that lags would write below the head, and advance nothing; the simulation's seed 970000234 showed that.

The cost is a `conflict` for each guarded write that runs during a rollback of its pool.

### A push to an unchanged slot

A slot write names only its slot's head, so such a push has the same record before and after the rollback.

| Option | Result |
|---|---|
| Each slot write names the rollback head, and the `write_id` counts the observed ones | It needs a record kind, and a counter for each rollback head in the snapshot. Any push during a rollback would fail the wait |
| Compare the live set with the rollback's target | Every later push would fail the wait |
| The same, for the contributions without a record that is later than the rollback | [Built and removed](bugs/rollback-wait-misses-push-to-unchanged-slot.md), since clocks failed the waits of served rollbacks |
| **The push counts as following the rollback** | Chosen. It is a known issue if the push was acknowledged first |
