# An activation's wait failed for a write to another slot

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** After a heal, each `activate --wait` of a served contribution failed with "has lost against a concurrent write".
- **Cause:** A request that changes nothing waited for an earlier batch in all of the contribution's slots, and that had lost in one.
- **Fix:** If another request's batch has a lost write, the wait id names only the slot that decides the contribution's state. A retry still fails its wait.
- **Test:** `a_request_that_changes_nothing_awaits_no_write_that_has_lost_in_another_slot` in `crates/protocol/src/outcome/tests.rs`, and the script of this name.
- **Cost:** A fleet wait's question has one more field.
