# The audit listed a deactivation for an earlier revision

- **Found by:** an independent model-run test of the fixes of guards.
- **Symptom:** `audit --contribution` of a retracted id listed an admin's later deactivation of its resubmission.
- **Cause:** A restriction names a payload, and its entry had the ids of all revisions.
- **Fix:** The entry has the last revision that was pushed until the restriction's time.
- **Cost:** Like the order of the entries, that depends on the entry nodes' clocks.
- **Test:** `the_audit_lists_a_deactivation_only_for_the_revision_that_it_restricted`.
