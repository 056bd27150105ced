# A wait misses a node that it does not know to run (partly open)

- **Found by:** reading. `testing/sim/src/membership_tests.rs` reproduces each case.
- **What holds:** A node that starts behind a partition catches up from running members. Those are cut off too, so they fail the wait.
- **Fixed:** After a partial heal, those members could answer before their directory had reached the waiter. An answer now has a hash of the members that its node awaits, and counts only if
  that is the waiter's. Comparing directory roots would also make waits depend on marks, which change all the time in a non-transitive partition.
- **Open, a new node:** Its peers are removed, or crash before they have saved it. No message from it has reached the waiter, so only the node itself could prevent this, by not serving until a majority knows it.
  But it cannot tell a partition from the loss of the other members, and one survivor with two empty nodes must recover a fleet. Both cannot hold, unless that recovery needs an operator's flag
  and no node joins a cut-off region. Even then an admin can remove the majority that knew it.
- **Open, a former majority:** Stopped members are skipped while they are a minority of the waiter's directory, but they start once they are a majority of the one that they remember.
  The fleet may have grown in between. Not tried: write `ShutdownRevoked` for them as soon as they are a majority.
