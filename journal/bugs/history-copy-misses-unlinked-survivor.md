# A history copy ended without the survivor to which the node had no link

- **Found by:** CI, in `peers_that_are_still_copying_do_not_end_the_copy_of_the_only_history`. It failed in 4 of 580 further runs.
- **Symptom:** After a restart of 7 nodes of which one had the earlier versions, one node became ready without them, and never copied them.
- **Cause:** A copy with fewer than 3 sources ended once every linked peer had answered. That node had no link to the survivor, and its 5 peers were still copying.
- **Fix:** Such a copy has a second pass. It waits until each of those peers has ended its own first pass, which the appended question `IsInFirstPass` asks, and copies from it again.
- **Cost:** A node with fewer than 3 sources lists those peers' histories twice, within the same 15 s.
- **Limit:** A node can still miss a history to whose holder it has no link: a peer that has not caught up is not awaited, one of 3e43869e counts as a source, and 3 sources end the pass.
  Lookups then find the version at its holder, which hands it over when it stops.
- **Test:** That system test, unchanged, passed 1,000 of 1,000 runs. An independent model-run test restarted fleets with one holder, and with paused, killed, late or wiped nodes.
  A ready node lacked the version in 0 of 35 runs with 3 to 16 nodes (before: 11 of 34), in 2 of 24 with 40 nodes (18 of 23), and in 4 of 49 beside 3e43869e (2 of 49). Every sampled lookup at such a node succeeded.
