# `--max-live` refused the pin and promotion of a version that was served within the limit

- **Found by:** an independent model-run test of the fixes for guards.
- **Symptom:** With `--max-live 1`, team a replaced A with B, and team b pushed A and later replaced it. A pin or promotion of the served version with A and B gave `forbidden`: "team a would have 2 live contributions". Release 3e43869e accepts both.
- **Cause:** `count_team_entries` in `write/plan/named_versions.rs` counted a contribution that is no longer live for its first pusher, and not for the team whose slot had it in that version.
- **Fix:** Each contribution counts for one of the teams that have made it live. A bipartite matching finds an assignment within the limits, if one exists. A greedy choice would still refuse served versions.
- **Cost:** A team's pin or promotion under `--max-live` reads the slot writes of each contribution in the version.
- **Test:** `a_shared_contribution_counts_for_any_owner_that_stays_within_max_live`, and the script `max_live_refuses_served_version`.
