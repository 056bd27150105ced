# New nodes waited for a node that had been wiped

- **Found by:** an independent model-run test of the simulation, seed 77201784 at `470793b`.
- **Symptom:** The only node that remembered the fleet lost its disk during a cold start, and no node ever caught up.
- **Cause:** A flag told new nodes to wait for such a node, and never expired.
- **Fix:** The report names those nodes, and a new node waits only while the directory lists one of them.
- **Test:** `a_new_node_waits_for_a_node_that_remembers_the_fleet_until_that_is_wiped` in `crates/protocol/src/records/cold_start.rs`.
- **Cost:** The reports of a cold start are twice as large.
