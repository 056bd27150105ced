# Empty nodes restarted as a fleet with a stale member's records

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** Three cut-off empty nodes copied a stale member's records and stayed unready. After a restart before that member, they served a retracted contribution.
- **Cause:** They had saved the records and no member, like a restored backup, which may start with new nodes.
- **Fix:** An adoption saves a `members` file with only the node itself. A node that starts with such a file counts as one that has run before, and so no group with it starts as a new fleet.
- **Cost:** If no disk remembers the members, such nodes need `--whole-fleet-start`. The simulated operator passes it then. That file is not ordered before the first records, so a crash in between leaves none.
- **Test:** `empty_nodes_that_restart_before_an_old_disk_start_no_fleet_from_its_records` in the simulation.
