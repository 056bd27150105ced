# The history checker took a duplicate for a new policy

- **Found by:** the fault scenario `governance`.
- **Symptom:** `policy-is-enforced` failed now and then, and named a retry that was acknowledged as a duplicate.
- **Cause:** `has_lost_rule` looked for a relaxing write after the retry, and missed one between the first attempt and the retry.
- **Fix:** A duplicate counts from the request's first attempt.
- **Test:** `a_late_duplicate_does_not_set_its_policy_again`.
- **Cost:** None.
