# Concurrent rollbacks lost a deactivation, and its payload


- **Found by:** An independent model-run test of the fixes.
- **Symptom:** Two sides of a partition roll back a contribution, a third replaces it, and the first deactivates it. After the heal, about half of
  such contributions are `replaced`, and every node evicts them. That breaks promise 54, and "Deactivate it to keep it" in `slots.md`.
- **Cause:** The deactivation's `Keep` names only its own side's rollback write (`list_unkept_rollback_writes`). `find_concurrent_replacement_time_ms` checks only the
  highest-ordered write, which may be the other rollback's. The oracle's `list_replacements` has the same rule, so the simulation accepts the eviction.
- **Fix:** A `Keep` of one rollback's write counts for every rollback of the same head, in the oracle too.
- **Test:** `a_deactivation_after_one_rollback_counts_for_a_concurrent_rollback` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** None.
