# An admin's `deactivate --team` missed a simultaneous activation

- **Found by:** an independent model-run test of the core.
- **Symptom:** A team activated a staged, inactive or replaced contribution between the command's `GET` and its `POST`. The command and its `--wait fleet` exited with 0, `kept_ids` was empty, and every node
  served the contribution. Neither serial order leaves it live. A change of a live contribution's weight had the same effect, and so had [a duplicate push](duplicate-push-undoes-simultaneous-rollback.md).
- **Cause:** The plan skipped each slot whose head the request lacked, and restricted only the contributions that it deselected or that were not live.
- **Fix:** An admin's request gives `conflict` if a listed contribution is live in such a slot. A retry is exempt: it finds its batch or its restriction, which only an admin's write can have lifted.
  An activation that the request does not observe loses to the restriction, as before. `kept_ids` now also has the plan's `inactive_ids` that are live, or shared and unrestricted.
- **Rejected:** A deselection or a restriction in spite of the head. A delayed request would then undo a later activation.
- **Cost:** That `conflict`, also after an admin's activation and for an HTTP body without `heads`. A team that keeps writing can cause it repeatedly, until it is blocked.
- **Unchanged:** The team's own `deactivate --team` restricts nothing, so the activation may follow it. `retract --team` retracts a listed contribution whatever its head is. It leaves a changed slot of a shared one,
  which the team may fill again after the retraction too, and lists that contribution as kept.
- **Test:** `an_admins_team_removal_keeps_no_contribution_that_was_activated_after_its_read`, `the_retry_of_a_team_deactivation_without_a_batch_keeps_an_admins_later_activation`,
  and the system test `an_admins_deactivation_reports_writes_that_follow_its_plan`.
- **Changed checks:** The test of a removal's lease of the base sent an admin's request for a live contribution without its head, and now sends that. The simulation's oracle verifies the new error.
