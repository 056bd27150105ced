# A removal hid the restart of a stopped member

- **Found by:** an independent model-run test of fleet operations.
- **Cause:** Waits skip a stopped member, because it can only catch up from a running one, which is awaited. Removing that one broke the argument.
- **Fix:** The removal of an unreachable member also writes `ShutdownRevoked` for each stopped member that stays.
- **Rejected:** Raising the stopped member's incarnation could outrank a concurrent removal of it. Comparing timestamps would trust clocks.
- **Cost:** Such a member fails waits until it starts or is removed.
- **Not covered, by reasoning:** The running member is replaced at its address instead of removed, or a new node has joined behind the partition.
