# A rollback during an upgrade emptied a slot


- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A rollback reads its plan from a node of release `1060378`, which is restarted before it answers the write. The retry at an upgraded node exits with 0, reports
  a concurrent slot although no write is concurrent, and leaves neither checkpoint in the model. That breaks promises 53 and 29. It needs a contribution
  of the target that was deactivated at any earlier time.
- **Cause:** The release's plan has no hashes of deactivations, so `keep_unobserved_deactivations` takes an old one for concurrent, and turns the `Select` into a `Deselect`.
- **Fix:** A plan that selects a contribution has `DEACTIVATION_LIST_MARKER` among its heads. One without it gets `conflict` if it would undo a deactivation.
- **Test:** `a_rollback_plan_of_an_earlier_release_fails_only_for_a_deactivated_contribution` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** Such a rollback changes nothing, and must be repeated.
