# A revocation from a kept log had no effect

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A node that had read `records.unread-0` after a passing error accepted a revoked admin token, and had no fleet id.
- **Cause:** The revocations and the fleet's identity count a record from its arrival. Only received records and those of the start updated them.
- **Fix:** Every record that is applied updates them too.
- **Test:** `a_revocation_from_a_kept_log_takes_effect_before_and_after_the_catch_up`, `records_from_a_kept_log_give_a_node_its_fleet`, and the scripts `reread_log_accepts_revoked_token` and `reread_block_hides_retained_files`.
