# A deactivation's wait failed for a team's cancelled write

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** After a heal, each `deactivate --wait` of an inactive contribution failed with "has lost against a concurrent write".
- **Cause:** A request that writes to no slot returned the write id of the slot's head, which was a cancelled selection.
- **Fix:** It returns that id only if the head gives the contribution its state and weight. Otherwise the client waits for the state itself. A retry still gets its own id.
- **Test:** `only_the_retry_of_a_cancelled_selection_awaits_it` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** Such a response's `write_id` is null, as it is for a replaced contribution.
