# A retry hid an activation

- **Found by:** An independent model-run test of other testers' leads.
- **Symptom:** `activate` exited with 1 and `retracted`, although its first attempt had replaced the slot.
- **Cause:** The client took `retracted` for conclusive, and the plan checked the retraction before the earlier attempt.
- **Fix:** The client reports `outcome_unknown` after an unknown outcome. So does a node that has the batch of a guarded request whose contribution is retracted.
- **Test:** `the_retry_of_a_saved_write_never_reports_that_nothing_changed` in the system tests `slot_plans::`, `reports_refused_only_if_no_attempt_can_have_taken_effect`, and `testing/cases/bugs/retry_hides_activation.py`.
- **Cost:** The client retries such a write until its retry timeout.
