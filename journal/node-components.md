# The node's components

## Problem

Transport, storage, merger and archive each took the whole `Driver`, and 27 files locked its state. No part could be tested
alone, two effects called back into `Core` while its effects were being drained, and requests polled the state every 5 ms.

## Options

- **One actor and channel per component.** Not built: it adds a thread switch to each message, chunk and commit, which
  [small-writes.md](small-writes.md) and [bulk-transport.md](bulk-transport.md) had removed.
- **One handle with every lookup.** It would be `Driver` under another name.
- **A host trait per component (chosen).** The component declares what it needs, and `driver/hosts.rs` implements it on a weak
  reference to the driver. A call runs on the caller's thread, and costs a virtual call and a reference count.

The trait also carries the three calls to a later component (eviction of models, deletion of snapshots, the last sequence
number), so the modules form a line.

## Waiting

A `Notify` for all state changes would wake every waiter on every chunk. A closure per waiter would cost as many evaluations
under the lock as there are requests. So a waiter names a `StateCondition`, a value. The driver evaluates each distinct one after
a batch of events, and wakes its waiters after the unlock.

`includes` and `excludes` still wait for the next publication. Each such request has its own condition, so evaluating them
after every batch would slow the writes that they wait for. The retry of an allocation on a full disk still polls, since
another process may free the space.

The deferral of all wakeups and the bounded storage queue of [stalls-under-load.md](stalls-under-load.md) are not part of this change.
