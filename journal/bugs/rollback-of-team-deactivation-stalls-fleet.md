# The rollback of a team's deactivation stalled the fleet

- **Found by:** an independent model-run test of the limits.
- **Symptom:** With 5,000 slots, all nodes held their lock for seconds. Most pushes to another pool failed, and `--wait fleet` timed out.
- **Cause:** `OrSet::is_cancelled` decoded a whole part of the rollback for each contribution that had had a restriction. A guard also listed all parts of a batch again for each of its topics.
- **Fix:** A record caches where its details start, and a guard lists each batch once.
- **Test:** `a_lookup_of_one_contribution_decodes_no_batch` in `crates/crdt/tests/history_cost.rs`, and `rollback_of_team_deactivation_stalls_fleet`.
- **Open:** One write is still planned, three times, and applied under the lock. With 5,000 slots, a plan took 0.3 to 0.5 s of CPU time and the application 0.5 to 0.6 s, in a debug build on an overloaded machine. The target is 0.1 s.
  The profile is flat: lookups of slots, and decodings of adds. The end of a catch-up with 50,000 live contributions took 1.6 to 2.1 s.
- **What failed:** Applying 512 records under each hold. The part that completes the batch took as long as before, and a retraction's job was planned again after each hold, so the total work grew.
