# A follower undoes a removal that a pull could not record

- **Found by:** a model-run review of the fix for plain pulls.
- **Symptom:** A plain pull removes a retracted delta, and warns that it cannot record that. A follower at a lagging node writes the delta back.
- **Cause:** The pull, like a channel's follower, reads its removals from the node after the download, and continues if that node fails.
  A node that lacks the output's version supplies only retractions, so deactivations and replacements are not recorded in that case either.
- **Fix:** Open. A refusal would keep the retracted delta in the output, and another node need not have the retraction. The response with the
  model would have to carry the removals, or the `.follow` file a step that a follower must resolve before it writes. Neither was tried.
- **Test:** The script of this name is an expected failure.
