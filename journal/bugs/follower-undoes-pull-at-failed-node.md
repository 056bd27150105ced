# A follower undoes a removal that a pull could not record

- **Found by:** a model-run review of the fix for plain pulls.
- **Symptom:** A plain pull removes a retracted delta, and warns that it cannot record that. A follower at a lagging node writes the delta back.
- **Cause:** The pull, like a channel's follower, reads its removals from the node after the download, and continues if that node fails.
  A node that lacks the output's version supplies only retractions, so deactivations and replacements are not recorded in that case either.
- **Fix:** Every writer [gets its removals before the download](../follower-removals.md#every-writer-logs-first), for ids that are stored beside the output.
- **Test:** `keeps_the_removal_of_a_pull_whose_node_fails_after_the_download` and `keeps_a_removal_from_a_version_that_its_node_lacks` in the system tests,
  and the script of this name.
