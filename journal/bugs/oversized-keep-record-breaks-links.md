# One deactivation broke the fleet's links

- **Found by:** an independent model-run test of write semantics.
- **Symptom:** Deactivating a replaced contribution of 2,100 slots stored a record that no peer decoded, and the fleet stopped converging.
- **Cause:** `plan_keeping` put every head into one record, and nothing compared a plan with the limits of the wire format.
- **Fix:** The heads are divided among records of 2,000. Any plan whose record or commit would be too large gets `too_large`. An oversized
  record of an earlier release is skipped when the log is read.
- **Test:** `keeping_a_contribution_of_many_slots_takes_several_records` and `accepts_only_what_a_peer_decodes` in `crates/protocol`.
- **Cost:** None.
