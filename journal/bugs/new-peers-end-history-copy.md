# Three new peers ended a history copy without the survivor's history

- **Found by:** an independent model-run test of the operator's tools, as a lead.
- **Symptom:** Of 7 nodes of which one had the earlier versions, up to 4 became ready without them.
- **Cause:** A copy ended after 3 peers with any history, and a new peer has one as soon as it has published a version.
- **Fix:** A peer counts only if it has completed its own copy. The appended fleet question `IsCopyComplete` asks that. A node with wire version 6 gives no answer, and counts as before.
- **Cost:** One more round trip for each asked peer. After a restart of the whole fleet, a node may ask all its peers instead of 3.
- **Test:** The system test `peers_that_are_still_copying_do_not_end_the_copy_of_the_only_history`. It failed in 3 of 4 runs on 3e43869e.
