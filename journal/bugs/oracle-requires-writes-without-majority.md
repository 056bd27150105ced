# The oracle required writes in a cold start without a majority

- **Found by** the simulation: seed 153000286, at `b57ff09`.
- **Symptom.** `Availability` failed for `CatchingUp`, 20 s after the 3 survivors of 6 nodes had restarted together.
- **Cause.** The nodes were right to wait for [a majority](../../docs/internals/gossip.md#catch-up). The simulated operator declares the start only after
  the faults have ended, and the oracle took an earlier gap between faults for a recovery.
- **Fix.** `CatchingUp` is allowed until the faults end, if no node has caught up, the start is not declared, and the surviving hosts are no
  majority of the node's directory.
- **Test.** `only_a_cold_start_without_a_majority_waits_for_the_operator`.
