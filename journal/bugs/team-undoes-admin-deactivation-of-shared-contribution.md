# A team undid an admin's deactivation of a shared contribution

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** An admin's `deactivate --team` listed a contribution as deactivated, and the team activated it again. Another team had staged the same tensors.
- **Cause:** The write emptied the team's slot of a shared contribution, but restricted only those with one owner.
- **Fix:** It restricts every contribution that it takes out of the model. The result lists a shared one without a restriction as `kept`.
- **Cost:** A restriction belongs to the payload, so the other owner also needs an admin to activate its copy.
- **Test:** `an_admins_deactivation_restricts_a_shared_contribution_that_leaves_the_model`.
