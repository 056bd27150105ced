# A channel went back after the loss of a file

- **Found by:** a run with failing fsyncs, in which one node's channel had the sequence numbers 4, 3 and 5. The cause is from reading the code; that run was not reproduced.
- **Symptom:** A running node served an earlier move of a channel after a later one, against promise 56.
- **Cause:** When a node lost a file of the version that it served, readers got the channel's current version, which the node can have as `latest` or derive.
  The minimum sequence number stayed that of the lost version, so a version between the two was served once its files arrived. The deletion
  of a pool discarded the minimum, with the same effect after a restore.
- **Fix:** After a loss, only the current version may follow. The minimum outlasts a deletion.
- **Test:** `serves_no_skipped_version_after_a_loss_during_a_move` and `serves_no_earlier_version_after_a_restore_of_the_pool`.
- **Cost:** Such a node answers `catching_up` until it has the current version, even if it gets a previous one sooner.
- **Oracle:** The simulation required a restored pool to serve any pinned version that the node held, as in seeds 152001512 and 152001898.
  It now reports a version that precedes one which the process's readers could get, and requires the others.
