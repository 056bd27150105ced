# The rollback of a team's deactivation stalls the fleet (open)

- **Found by:** an independent model-run test of the limits.
- **Symptom:** With 5,000 slots, all nodes hold their lock for seconds. Most pushes to another pool fail, and `--wait fleet` times out.
- **Cause:** `OrSet::is_cancelled` decodes a whole part of the rollback for each contribution that has had a restriction, under the lock.
- **Possible fix:** Store the observed sequence in `LastWrite`.
- **Test:** `rollback_of_team_deactivation_stalls_fleet`, an expected failure.
