# The audit omitted a repeated pin that won a partition

- **Found by:** reading the code of [the fix for activations](audit-omits-winning-unchanged-activation.md).
- **Symptom:** A repeated pin survives an unpin on the other side. The version stays pinned, and the audit ends with the unpin. No data is lost. By the code, a repeated restore has the same gap.
- **Cause:** `mark_duplicate_records` kept the author only of an unchanged slot write, and the audit lists no duplicates.
- **Fix:** A repeated pin or restore keeps its author in record kind 27. The audit lists a pin that the next unpin has not observed, and a restore whose revision has a deletion. A later removal changes neither.
- **Cost:** The author's bytes in each such record. A node keeps one unpin of each revision in memory.
- **Test:** `a_repeated_pin_or_restore_is_concurrent_only_with_a_removal_that_has_not_observed_it`, and the script `audit_omits_winning_repeated_pin`.
