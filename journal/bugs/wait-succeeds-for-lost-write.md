# A wait succeeded for a write that had lost together with its successor

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** `deactivate --wait fleet` exited with 0 while every node served the delta. A rollback or a team's deactivation also succeeded after a concurrent push had filled a slot that it had emptied.
- **Cause:** Any write that had observed this one superseded it, even one that had lost. A removal counted as lost only if the same contribution was selected again.
- **Fix:** A write is superseded only if the slot's head descends from it, and lost if that head has another value. See [the design](../write-outcomes.md).
- **Test:** `a_write_is_lost_although_a_later_one_of_its_side_has_observed_it`, `a_removal_is_lost_if_a_concurrent_push_fills_its_slot` and `a_write_is_pending_while_the_version_has_a_concurrent_one_with_a_higher_order` in `crates/protocol/src/outcome/tests.rs`, the property test in `write/plan/slots/tests/waits.rs`, and `testing/cases/bugs/wait_succeeds_for_lost_write_during_upgrade.py`.
- **Cost:** A cached contribution keeps all its slot writes in memory. Until the fleet is finalized, a wait for a slot write takes a second fleet query, and fails for a node that cannot store the pool's records.
