# A pin of `latest` missed the move of a push to a slot

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** After a rollback to the pin, the run's next push did not replace its predecessor, so the run counted twice.
- **Cause:** The pin waited only for differences of the set, and a move changes none.
- **Fix:** It waits for the head of every unsettled slot. See [the design](../write-outcomes.md).
- **Test:** `latest_lacks_a_move_to_a_slot_until_that_is_published` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** Such a pin may wait for the running merge and the next one.
