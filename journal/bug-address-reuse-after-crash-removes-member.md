# A move to another member's address after a crash removes that member (open)

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Later, 3 stale nodes of 6 serve a retracted delta to a revoked token.
- **Cause.** [The displaced member is kept](bug-reused-address-removes-member.md) only if the vacated address is already marked down.
- **Fix.** None has been tried. The member could be kept until that mark arrives.
- **Test.** The script of this name and `address_reuse_after_fleet_crash_removes_member`, which are expected to fail.
- **Cost.** None.
