# An admin's deactivation of a replaced contribution emptied its slot

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** During a heal, nodes published versions with about 160 of 300 slots, although no slot was ever empty.
- **Cause:** Since `3948b173` a `RestrictActivation` cancels a team's selection by itself, and it could arrive before the replacement.
- **Fix:** A restriction names the replacements as prerequisites, as a retraction does. The slot's previous value ignores a cancellation that has waited for one.
- **Test:** `a_restriction_of_a_replaced_contribution_names_the_replacement`, `a_restriction_that_precedes_the_replacement_empties_the_slot_only_through_a_job`, and `testing/cases/bugs/admin_kept_predecessor_empties_slot.py`.
- **Cost:** A node that has the restriction first publishes nothing for the pool until the replacement's record arrives, or the wait times out.
