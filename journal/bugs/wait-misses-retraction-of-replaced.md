# A wait missed the retraction of a replaced contribution

- **Found by:** an independent model-run test of the core.
- **How it showed:** With a slow disk at the entry node, `retract --wait fleet` exited with 0 while nodes served the delta by digest.
- **Cause:** The entry node required the retraction only if it had stored it already.
- **Fix:** All nodes must agree on the contribution's state. A wait for one node synchronizes unless the contribution is retracted. See [the
  design](fleet-wait-succeeds-in-partition.md).
- **Test:** `the_removal_of_a_replaced_contribution_changes_the_state_hash` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** A node without peers no longer completes a wait with `excludes` for a contribution that is not retracted.
