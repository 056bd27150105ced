# A policy refused the retry of a saved pin

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** The retry got `forbidden` after a freeze.
- **Cause:** The early check of the policy preceded the plan, which recognizes duplicates.
- **Fix:** If the name has a matching pin, only the plan applies the policy.
- **Test:** `testing/cases/bugs/policy_refuses_saved_pin.py`.
- **Cost:** Such a request stages its model before the plan can refuse it.
