# A rollback did not wait for a restriction

- **Found by:** The cost that [an earlier fix](partitioned-activation-undoes-admin-deactivation.md) admitted. It was reproduced only in a unit test.
- **Symptom:** A node that lacked a restriction had all of a rollback's prerequisites, while the cancelled contribution was still live there.
- **Cause:** A rollback writes only the slots that differ on its entry node, and named no restriction among the records that decide the others.
- **Fix:** It names each contribution with a cancelled selection, and the count of its restrictions.
- **Test:** `a_rollback_names_the_restriction_that_has_emptied_another_slot` in `write/plan/slots/tests.rs`.
- **Cost:** About 10 bytes in a rollback for each such contribution.
