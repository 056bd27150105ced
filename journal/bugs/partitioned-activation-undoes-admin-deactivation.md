# A team's concurrent write undid an admin's deactivation

- **Found by:** An independent model-run test of the limits that the documents admit.
- **Symptom:** After a heal, every node served a contribution that an admin had deactivated, because its team had changed its weight on the other side.
- **Cause:** Only a write's entry node checked the `RestrictActivation`, and the team's write had the higher order.
- **Fix:** Each selection names the restriction that it has observed, and a later restriction cancels a team's selection in every slot. Giving admins' slot writes a higher order was rejected: it misses other slots and staged contributions, and reverses promise 51, by which a push of other tensors survives a concurrent rollback or deactivation.
- **Test:** `an_admins_deactivation_cancels_every_concurrent_selection_by_a_team` in `write/plan/slots/tests.rs`, the simulation's ledger, and `testing/cases/bugs/partitioned_activation_undoes_admin_deactivation.py`.
- **Cost:** 1 to 5 bytes in each selection.
