# A cold start ended before the records arrived

- **Found by:** An independent model-run test of large fleets.
- **Symptom:** In 3 of 15 starts of 300 nodes, some served a retracted delta.
- **Cause:** A node saw only its neighbors, while the records advanced one hop for each heartbeat.
- **Fix:** Starting nodes flood the highest record count, and a node with fewer records starts its wait again.
- **Test:** `a_start_waits_for_records_that_are_several_slow_hops_away` in `testing/sim/tests/cold_start.rs`, and `testing/cases/bugs/cold_start_ends_before_records_arrive.py`.
- **Cost:** A cold start takes 6 s after the records have arrived; see [cold-start-majority.md](../cold-start-majority.md).
