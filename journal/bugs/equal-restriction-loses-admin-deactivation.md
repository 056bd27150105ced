# An admin's deactivation was lost if the other side had undone an equal one

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** After a heal, a contribution that an admin had deactivated was live with its team's concurrent weight, and had no `conflict`.
- **Cause:** Both sides' restrictions had sequence 1, so sequence 2 lifted one that it had not observed. A repeated deactivation stored no restriction at all.
- **Fix:** Each deactivation is a restriction with its request's id, which the plan of `deactivate --team` now has too, and a lift names those that it has observed. A selection still stores one number, which now counts restrictions. Record ids were rejected as names: a delayed attempt would be a new restriction.
- **Test:** `a_lift_removes_only_the_restrictions_that_it_has_observed` and `a_delayed_attempt_of_a_deactivation_is_not_another_restriction` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** 12 bytes in each restriction and lift, and one more record for an admin's repeated deactivation.
