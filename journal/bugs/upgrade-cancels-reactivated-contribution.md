# An upgrade cancelled a contribution that an admin had reactivated

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** A contribution that an admin had deactivated and activated on `1abc1c0` left the model at the upgrade. Release `1060378` writes no restrictions, so it was not affected.
- **Cause:** A selection without an observed sequence counted as a team's with sequence 0.
- **Fix:** No restriction of an earlier build cancels such a selection, as on the build that wrote it.
- **Test:** `an_activation_without_an_observed_sequence_is_not_cancelled`, and `testing/cases/bugs/upgrade_cancels_reactivated_contribution.py`.
- **Cost:** None since [a later fix](upgrade-undoes-admin-deactivation.md).
