# A wait missed a deactivated contribution that another slot still served

- **Found by:** an independent model-run test of client histories.
- **How it showed:** `deactivate --wait fleet` exited with 0 while a node served the contribution as a predecessor.
- **Cause:** The wait checked only the slots of the write.
- **Fix:** The served set must lack a contribution that the write removes and that is not live. See [the
  design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_predecessor_in_another_slot_delays_a_deactivation_and_a_new_weight` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** The wait includes the transfer of the other slot's new payload.
