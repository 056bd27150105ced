# Staging a slot's earlier tensors ignored a replaced target

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** `push --stage --replaces ID` succeeded although another contribution had replaced `ID`, if the slot had had the pushed tensors.
- **Cause:** `plan_slot_push` planned such a staging before it checked the target.
- **Fix:** Only the retry of a saved staging skips that check. It now does so for new tensors too, for which it gave `conflict`.
- **Test:** `a_staging_fails_for_a_replaced_target_unless_it_is_a_retry` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** None.
