# A delayed activation undid a deactivation

- **Found by:** An independent model-run test of client histories.
- **Symptom:** An activation that named its head made a staged or replaced contribution live after its deactivation.
- **Cause:** Such a deactivation writes to no slot, and a contribution's head covered only its slots.
- **Fix:** The deactivation stores its write id in a `Keep`. The head covers those ids and the count of admins' restrictions, which an admin's `deactivate --team` now also sets for contributions that are not live.
- **Test:** `a_delayed_activation_fails_after_the_deactivation_of_a_staged_or_replaced_contribution` in `write/plan/tests/governance.rs`, and `testing/cases/bugs/delayed_activation_undoes_deactivation.py`.
- **Cost:** One record for each deactivation of an inactive contribution.
