# New nodes started from the records of a stale node that had stopped

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** They served a retracted delta once that node was marked down.
- **Cause:** They waited for a node that remembers the fleet only while it was up.
- **Fix:** They wait until another node has its address.
- **Test:** `a_new_node_waits_for_a_node_that_remembers_the_fleet_until_that_is_wiped` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** If that node is gone for good, the start needs `--whole-fleet-start`.
