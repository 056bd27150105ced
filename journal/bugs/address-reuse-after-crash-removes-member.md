# A move to another member's address after a crash removed that member

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Later, 3 stale nodes of 6 served a retracted delta to a revoked token.
- **Cause.** [The displaced member was kept](reused-address-removes-member.md) only if the vacated address was already marked down, and never by the node that had moved.
- **Fix.** A new process moves the displaced member to its earlier address at once, in every directory including its own. If a clone still runs there, it
  refutes that entry. A refutation raises the incarnation by 1, unlike a start, and moves a member only to an address that is marked down. So clones do not displace each other forever.
- **Test.** `every_member_stays_listed_after_crashed_nodes_have_permuted_their_addresses` and `running_clones_stop_displacing_each_other`; the script of this name
  and `address_reuse_after_fleet_crash_removes_member`.
- **Cost.** If a clone starts at a member's address, its original is marked down once and refutes that. That member is then dropped, as before.
- **Later.** [Members by node id](../members-by-node-id.md) replaced the entries by address, and their expiry.
