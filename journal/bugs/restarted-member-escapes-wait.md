# A removal hid the restart of a stopped member

- **Found by:** an independent model-run test of fleet operations.
- **Cause:** Waits skip a stopped member, because it can only catch up from a running one, which is awaited. Removing that one broke the argument.
- **Fix:** The removal of an unreachable member also writes `ShutdownRevoked` for each stopped member that stays.
- **Rejected:** Raising the stopped member's incarnation could outrank a concurrent removal of it. Comparing timestamps would trust clocks.
- **Cost:** Such a member fails waits until it starts or is removed.
- **Related:** A running member that is replaced [stays awaited](../members-by-node-id.md), so it needs the same removal. [A new node](unknown-node-escapes-wait.md) can still escape.
