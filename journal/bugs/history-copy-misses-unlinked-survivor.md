# A history copy ended without the survivor to which the node had no link

- **Found by:** CI, in `peers_that_are_still_copying_do_not_end_the_copy_of_the_only_history`. It failed in 4 of 580 further runs.
- **Symptom:** After a restart of 7 nodes of which one had the earlier versions, one node became ready without them, and never copied them.
- **Cause:** A copy with fewer than 3 sources ended once every linked peer had answered. That node had no link to the survivor, and its 5 peers were still copying.
- **Fix:** Such a copy has a second pass. It waits until each of those peers has ended its own first pass, which the appended question `IsInFirstPass` asks, and copies from it again.
- **Cost:** A node with fewer than 3 sources lists those peers' histories twice, within the same 15 s.
- **Limit:** A history that is three links away can still be missed. Lookups then find it at its holder, which hands it over when it stops.
- **Test:** That system test, unchanged.
