# A retry hid the replacement of a slot

- **Found by:** An independent model-run test of clients.
- **Symptom:** `push --slot` exited with 1 and `retracted`, although its first attempt had replaced the slot.
- **Cause:** As in [the activation](retry-hides-activation.md).
- **Fix:** The client reports `outcome_unknown` after an unknown outcome. So does a node that has the batch of a guarded request whose contribution is retracted.
- **Test:** `reports_refused_only_if_no_attempt_can_have_taken_effect`, and `testing/cases/bugs/retry_hides_slot_replacement.py`.
- **Cost:** The client retries such a write until its retry timeout.
