# The audit omits a repeated pin that wins a partition

- **Found by:** reading the code of [the fix for activations](audit-omits-winning-unchanged-activation.md).
- **Symptom:** A repeated pin survives an unpin on the other side. The version stays pinned, and the audit ends with the unpin. No data is lost. By the code, a repeated restore has the same gap.
- **Cause:** `mark_duplicate_records` keeps the author only of an unchanged slot write, and the audit lists no duplicates.
- **Fix:** None yet, and no code was tried. A `RepeatPin` could keep its author in record kind 27, and the audit could list one that an unpin of its revision or a later one has spared.
- **Test:** The script `audit_omits_winning_repeated_pin`, an expected failure.
