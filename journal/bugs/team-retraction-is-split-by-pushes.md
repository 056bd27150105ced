# A retraction's job split a team-wide write

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** After a partition, nodes published a version with 11 of a team's 30 retracted contributions, if 2 or more pushes were ready.
- **Cause:** [An earlier fix](replaced-retraction-waits-for-pushes.md) let a retraction's job advance a slot with a later write. The team's batch of
  deactivations is such a write, so the job applied it only to the slots whose tombstones had arrived. A retraction split a team's deactivation likewise.
- **Fix:** No job defers the deactivation of a served contribution while it advances another slot of the same batch. Rollbacks and moves were
  already excluded, and a fork is a first version, which no job defers.
- **Test:** `the_job_of_a_retraction_splits_no_team_wide_write`, and the script of this name.
- **Cost:** A team's retraction precedes a burst only once the node has the tombstone of each served contribution.
