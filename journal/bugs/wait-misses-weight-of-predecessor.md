# A wait ignored the served weight

- **Found by:** an independent model-run test of the core.
- **How it showed:** `push --weight 2 --wait fleet` exited with 0 while a node served weight 0.5.
- **Cause:** The wait compared only ids, and a predecessor in another slot decided the weight.
- **Fix:** The served weight must be that of the write. See [the design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_predecessor_in_another_slot_delays_a_deactivation_and_a_new_weight` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** The wait includes the transfer of the other slot's new payload.
