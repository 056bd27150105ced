# The recovery from one survivor took minutes

- **Found by:** An independent model-run test of large fleets.
- **Symptom:** After the loss of 300 to 1,000 nodes, two empty nodes needed 84 to 134 s to catch up.
- **Cause:** They looked for each other among random dead members, and closed the link to the survivor in favor of dead neighbors.
- **Fix:** A node names its starting peers in its heartbeats, and they dial those first. A node with up to 4 links keeps them until its neighbors answer.
- **Test:** `two_empty_nodes_and_the_survivor_of_a_large_fleet_find_each_other` in `testing/sim/tests/cold_start.rs`, and `testing/cases/bugs/sole_survivor_recovery_stalls.py`.
- **Cost:** Up to 10 bytes in a heartbeat for each starting peer.
