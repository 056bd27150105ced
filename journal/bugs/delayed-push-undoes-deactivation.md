# A delayed push undid the deactivation of a staged contribution

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** An admin's delayed `push --slot` made a staged contribution live after a later deactivation. A delayed rollback did the same to a replaced one.
- **Cause:** Both named only their slots' heads, which that deactivation does not change.
- **Fix:** A client reads its head before the node knows the tensors, so the head's last 8 bytes are a digest of the pool's deactivations. Only a push of deactivated tensors compares them. A rollback's plan names the deactivations of each contribution that it brings back.
- **Test:** `a_delayed_push_fails_only_after_a_deactivation_of_its_own_tensors` and `a_delayed_rollback_keeps_the_deactivation_of_a_replaced_contribution` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** A push of tensors that were once deactivated also gets `conflict` if another contribution is deactivated during it. A node keeps 8 bytes for each deactivation.
