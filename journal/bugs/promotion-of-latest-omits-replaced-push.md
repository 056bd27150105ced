# A promotion of `latest` lacked a run whose first push was replaced meanwhile

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** `promote`, `pin` and `pool fork` at a slow node exited with 0, with a version that had neither checkpoint of a slot.
- **Cause:** They waited until each served weight equaled the live one. A contribution that is replaced and was never served has neither.
- **Fix:** They wait for the outcome of each unpublished write. If one loses, they wait for the write that prevails. See [the design](../write-outcomes.md).
- **Test:** `latest_lacks_a_stored_push_until_it_has_that_or_the_write_that_prevails` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** None.
