# An isolated node refused writes although 2 members were reachable again

- **Found by** the simulation: seed 157000500 with `--sharing`, at `b57ff09`.
- **Symptom.** Overlapping partitions had isolated one of 42 nodes. Over 30 s after some had healed, it had no link and refused a push.
- **Cause.** It had marked every member down, and dialed one at random every 2 s. Only a few of the 41 were reachable.
- **Fix.** A node that has caught up and has links to fewer than 2 other node ids dials up to 8 more in each interval.
- **Test.** `only_a_caught_up_node_without_a_quorum_probes_further_down_members`, and
  `three_isolated_nodes_of_a_large_fleet_find_each_other`, since the fix changes the faults of the seed.
- **Cost.** Such a node opens up to 4 more connections a second.
- **Limit.** [The time of the search grows with the directory](quorum-search-is-slow.md).
