# Empty nodes started a fleet from an ephemeral node's old disk

- **Found by:** an independent model-run test of the operator's procedures.
- **Symptom:** Behind a partition, a stopped ephemeral node started again, and then 4 empty nodes. All five served a retracted contribution, and accepted a revoked token.
- **Cause:** Empty nodes start by themselves if no member reports that it remembers a fleet. An ephemeral node reports nothing but hands over its records, and the cut-off members could not report.
  A persistent node that was wiped after it had handed over its records had the same effect.
- **Fix:** An empty node that has received records counts a member as new only if it has heard it. The first fix also stalled a restored backup beside a stopped empty node, so records from the own disk don't count.
- **Cost:** If every disk that remembers the fleet is lost, and a member with it, the remaining nodes need `--whole-fleet-start`.
- **Test:** `empty_nodes_start_no_fleet_from_the_disk_of_an_ephemeral_node` in the simulation, and a unit test of `cold_start.rs`; the script `restore_beside_started_empty_nodes_never_starts`.
