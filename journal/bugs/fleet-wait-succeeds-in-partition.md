# `--wait fleet` succeeded while a region served a retracted delta

- **Found by:** an independent model-run test of the limits that the journal and documents admit.
- **How it showed:** The command exited with 0 after 17 s, and only listed the cut-off nodes.
- **Cause:** A member that was marked down counted as not serving.
- **Fix:** A silent member keeps the wait incomplete unless it has announced its shutdown, another node has its address, or the request has
  `allow_unreachable`.
- **Test:** `a_member_that_is_marked_down_needs_allow_unreachable` and `a_member_that_has_announced_its_shutdown_is_not_awaited` in
  `crates/cli/tests/system/waits.rs`.
- **Cost:** After a crash, `--wait fleet` fails without the flag until the address is in use again, or for 7 days. A member has one more field, in
  messages and in trailing bytes of the file `members`. A shutdown takes up to 1.5 s longer.

## The design of waits

A wait checks three things.

1. **The served set.** Each node compares the contributions and weights that it serves with the write. A write that has observed this one, or an
   equal concurrent one, supersedes it. Any other winner is a conflict.
2. **The records.** A node's check is only as good as its records. In a wait for the fleet, every node must have the same hash as the asking node of what
   the records say about the write's contributions. A wait for one node synchronizes with the peers if a missing record could change its answer.
3. **Earlier writes.** A rollback and a team's removal rely on writes of other requests, and may have no record of their own. Their `write_id` encodes a
   cutoff: the greatest timestamp of the pool's records at the response. The hash then covers every record of the pool up to the cutoff, and the served set
   may differ from the live one only by later writes. A wrong clock can only add writes to the wait. After a record with a timestamp in the future, such a wait needs
   a moment at which each node serves all of the pool's writes.

Rejected:

- Comparing with the target's digest. It never matches while other teams push.
- Listing the contributions in the question. A team has up to 5,000, and a question is copied to every link.
- New parameters for the cutoff. HTTP clients that pass only `write_id` would keep the bug.
- Taking a node id at a new address for the replacement of its old one. The old address may have a clone's original, behind a partition.

A node that announces its shutdown and restarts behind a partition is not awaited. It serves only after a catch-up, which needs a running peer, whose silence
fails the wait, or a majority of the members. So stopped members count as unreachable if they are the majority. Only a start behind a partition with `--whole-fleet-start`, or from disks that remember a smaller fleet, defeats that.
