# A team undid an admin's deactivation

- **Found by:** An independent model-run test of the limits that the documents admit.
- **Symptom:** The team's activation, push or resubmission made the delta live again.
- **Cause:** No record said that an admin had deactivated it.
- **Fix:** A `RestrictActivation` register for each payload, which the write's guard covers. A flag on the slot write was rejected: slots have no common order, and a resubmission has another id.
- **Test:** `only_an_admin_undoes_an_admins_deactivation` in the system tests `slot_plans::`, the simulation's `TeamRights`, and `testing/cases/bugs/team_undoes_admin_deactivation.py`.
- **Cost:** A new record kind, and one record for each deactivation and reactivation by an admin. For partitions, see [the later fix](partitioned-activation-undoes-admin-deactivation.md).
