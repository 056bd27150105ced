# A small region got no replica

- **Found by:** An independent model-run test of large fleets.
- **Symptom:** With regions of 200 and 3 nodes, almost half of the pushes had one region.
- **Cause:** Each node accepted 48 links from other regions. The nodes that were rejected considered their region isolated.
- **Fix:** The limit grows with the number of remote members for each local one. Temporary links were rejected as an option: each write would wait for a dial, and a node without a link cannot tell a partition.
- **Test:** `a_small_region_accepts_a_link_from_each_member_of_a_large_one` in `crates/protocol/src/peers/tests.rs`, and `testing/cases/bugs/small_region_gets_no_replica.py`.
- **Cost:** A member of a very small region has up to one link for each other node, with its sockets, heartbeats and broadcasts.
