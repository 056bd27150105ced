# The audit omits an unchanged activation that wins a partition (open)

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** An `activate` of a live contribution beats a `deactivate` on the other side. The fleet serves it, and the audit ends with the deactivation.
- **Cause:** `mark_duplicate_records` drops the author of a write that only advances a head, since the audit lists no duplicates.
- **Fix:** None yet. The record must keep its author, and the audit must omit it only while it has no concurrent write. Listing all of them would add an entry for each repeated command.
- **Test:** The script `audit_omits_winning_unchanged_activation`, an expected failure.
