# A retraction's wait for channels failed during an upgrade

- **Found by:** An independent model-run test of the operator's tools.
- **Symptom:** `retract --update-channels --wait fleet` ran into its timeout, and named a node of `d9e2014f` that served both writes.
- **Cause:** That release does not know the question.
- **Fix:** This release links only with `3e43869e`, which knows it. The questions and the state hash of that release are unchanged.
- **Test:** `the_state_hash_is_that_of_the_previous_release` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** None.
