# A rollback was published without an earlier write

**Found by** an independent model-run review of the fixes.

**How it showed.** By reading, and then in a test: a node that got a rollback before an earlier push, deactivation or retraction published a set that was not
the target.

**Cause.** A rollback writes only the slots that differ on its entry node, and named nothing about the others.

**Fix.** The last record of its batch names the latest 1,024 of the heads' batches, the live contributions and the retractions. If there are more, it adds three
counts that only grow. Rollbacks wait for those records and their payloads, and other writes do not. The wait ends like [that for a late
add](rollback-without-late-add.md). Naming everything was rejected for its size, and a hash of the state because any concurrent write changes it.

**Tests.** `a_rollback_waits_for_the_records_of_earlier_writes_and_delays_no_other_write`, `a_rollback_waits_for_an_earlier_write_that_is_too_old_to_be_named`,
and the simulation's defect `SkipEarlierWrites`.

**Cost.** A rollback grows by up to 9 KB, for good. If a named record is lost everywhere, a new node's first version waits 20 s while that rollback has a head.
A node that lacks only unnamed writes, and has at least as many that the entry node lacked, does not wait. Rollbacks of earlier releases name nothing.
