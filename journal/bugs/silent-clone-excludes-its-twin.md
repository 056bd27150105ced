# A silent replica kept a write from using its running clone

- **Found by:** The simulation, seed 151001754 with `--sharing` on `a0200b5`.
- **Symptom:** A write was refused although 3 distinct node ids were reachable.
- **Cause:** A crashed replica's link was still open, and no other link with its node id was eligible until that closed.
- **Fix:** A silent replica excludes only its own link. Clones still count once.
- **Test:** `the_clone_of_a_silent_replica_replaces_it`.
- **Cost:** One more copy for such a write.
