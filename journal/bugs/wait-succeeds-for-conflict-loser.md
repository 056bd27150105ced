# A wait succeeded for a write that had lost a conflict

- **Found by:** an independent model-run test of the core.
- **How it showed:** `deactivate --wait fleet` exited with 0 while every node served the delta.
- **Cause:** Any write with a higher order counted as a later one.
- **Fix:** Only a write that has observed this one supersedes it. Otherwise the wait gives `conflict`, also for a plain push whose weight has lost.
  See [the design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_write_that_loses_against_a_concurrent_one_is_never_served` in `crates/protocol/src/outcome/tests.rs`, and the waits of
  `change_weight_on_both_sides` in the fault scenarios.
- **Cost:** The wait for a removal also gives `conflict` if a later write selects the contribution in another slot, since that looks like a concurrent one.
  While 3 or more members are silent, such a wait fails only at its timeout.
