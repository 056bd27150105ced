# A wait misses a node that it does not know to run (partly open)

- **Found by:** reading. `testing/sim/src/membership_tests.rs` reproduces each case.
- **What holds:** A node that starts behind a partition catches up from running members. Those are cut off too, so they fail the wait.
- **Fixed:** After a partial heal, those members could answer before their directory had reached the waiter. An answer now has a hash of the members that its node awaits, and counts only if
  that is the waiter's. Comparing directory roots would also make waits depend on marks, which change all the time in a non-transitive partition.
- **Open, a new node:** Its peers are removed, or crash before they have saved it. No message from it has reached the waiter, so only the node itself could prevent this, by not serving until a majority knows it.
  But it cannot tell a partition from the loss of the other members, and one survivor with two empty nodes must recover a fleet. Both cannot hold, unless that recovery needs an operator's flag
  and no node joins a cut-off region. Even then an admin can remove the majority that knew it.
- **Fixed, a former majority:** Stopped members were skipped while they were a minority of the waiter's directory, but they start once they are a majority of the one that they remember,
  and the fleet may have grown in between. A shutdown now announces the size of that directory. A member is skipped only while the stopped ones are a majority of neither.
  - **Wire:** `Member` has the encoding of wire 5, so `StoppedMembers` carries the size. A shutdown without one, as of the previous release, is compared with the waiter's directory alone.
  - **Cost:** A member that stopped in a small fleet fails waits as soon as a few others stop, until it starts or is removed. Counting only those that remember as few members would miss one that stopped before a removal.
  - **Rejected, untried:** Writing `ShutdownRevoked` as soon as they are a majority. It needs a running node that sees that moment, and a write while most nodes stop.
- **Open, a disk snapshot at its original's address:** It has the node id, the address and the disk that a reboot after a power loss would have, and the cut-off original is as silent as a crashed one.
  Awaiting the earlier process would require a removal after every such reboot.
