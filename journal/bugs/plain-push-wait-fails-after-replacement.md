# The wait of a push without a slot failed after its replacement

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** `push --wait fleet` exited with 1 and advised an activation, which would have undone the replacement.
- **Cause:** Such a push had no `write_id`, so the command waited for the state of its contribution.
- **Fix:** Its id names the contribution, the implicit slot and the weight. A write to that slot, or a move to another, supersedes it.
- **Test:** `a_push_without_a_slot_is_superseded_by_its_replacement` in `crates/protocol/src/outcome/tests.rs`, and `the_wait_of_a_push_without_a_slot_succeeds_after_its_replacement` in `crates/cli/tests/system/waits.rs`.
- **Cost:** Two fleet questions. The id is null until the fleet is finalized, since `3e43869e` cannot wait for it.
