# Restored weights erase a deleted round (open)

- **Found by:** reading the fixes for lineage.
- **Symptom:** A job that restores its folded weights under the next round's mark cancels the other team's delta, once the earlier round is deleted.
- **Cause:** `check_previous_base` samples only the bases of existing pools.
- **Options:** No code was tried. A deleted ancestor's base can be sampled while a node retains it. After that, only a refusal of every checkpoint without a declared parent is safe.
- **Test:** `restored_weights_cancel_deleted_round`, which is expected to fail.
