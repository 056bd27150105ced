# The audit omitted an unchanged activation that won a partition

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** An `activate` of a live contribution beat a `deactivate` on the other side. The fleet served it, and the audit ended with the deactivation.
- **Cause:** `mark_duplicate_records` dropped the author of a write that only advances a head, since the audit lists no duplicates.
- **Fix:** Such a slot write keeps its author in record kind 27. The audit lists it if another write has changed its contribution from the same head. Listing all of them would add an entry for each repeated command.
- **Cost:** The author's bytes in each such record.
- **Test:** The script `audit_omits_winning_unchanged_activation`, and the system test `the_audit_omits_an_unchanged_activation_without_a_concurrent_write`.
