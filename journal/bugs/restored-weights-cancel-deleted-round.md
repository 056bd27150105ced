# Restored weights erase a deleted round

- **Found by:** reading the fixes for lineage.
- **Symptom:** A job that restores its folded weights under the next round's mark cancels the other team's delta, once the earlier round is deleted.
- **Cause:** `check_previous_base` sampled only the bases of existing pools, and passed if it had nothing to compare.
- **Fix:** It samples each fold's base through the pool's ancestry, which includes the last 4 deleted ones while a node retains them. If the previous round's base or the team's last folded payload is gone, [it refuses the push](../run-starts.md#missing-evidence), unless the slot has a run from this base.
- **Cost:** After a purge of the previous round, or the end of its retention, a slot's first checkpoint and each one without a slot need `--parent base`. So they do after a retraction of the team's last folded delta. A node that lacks a deleted base fetches it.
- **Test:** `test_refuses_restored_weights_of_a_deleted_round`.
- **Open:** Only the slot's last 4 folded payloads and the team's last 4 others are compared, since each costs up to 256 reads in every push: `test_refuses_an_adapter_that_is_restored_from_five_rounds_ago`, which is expected to fail.
