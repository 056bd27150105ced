# A node that moved to a stopped member's address removed that member

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Later, 3 stale nodes of 6 counted as 3 of 5, and served a retracted delta to a revoked token.
- **Cause.** The directory has one entry for each address. [The first fix](swapped-address-gives-minority-a-majority.md) covered only a fleet that had stopped.
- **Fix.** The displaced member is listed as down at the address that the other has left.
- **Test.** `a_member_stays_listed_after_another_has_moved_to_its_address`.
- **Cost.** None. [A move after a crash](address-reuse-after-crash-removes-member.md) needed a further fix.
- **Later.** [Members by node id](../members-by-node-id.md) replaced the entries by address, and their expiry.
