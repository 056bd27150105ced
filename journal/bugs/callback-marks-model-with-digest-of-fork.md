# The callback replaced a valid mark with a fork's digest

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** In a later round, a run for a fork with another recipe saved checkpoints that the round itself refused.
- **Cause:** A new run always got its own pool's digest of the base, which an ancestor does not know.
- **Fix:** It keeps a mark that names the same base. A resumed run still gets its pool's digest, since its mark may be of a later pull.
- **Cost:** One more lookup at the start of a later round's run.
- **Test:** `test_a_run_for_a_fork_keeps_the_mark_of_the_shared_base`.
