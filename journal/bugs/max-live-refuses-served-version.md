# `--max-live` refused the pin and promotion of a version that was served within the limit

- **Found by:** an independent model-run test of the fixes for guards.
- **Symptom:** With `--max-live 1`, team a replaced A with B, and team b pushed A and later replaced it. A pin or promotion of the served version with A and B gave `forbidden`: "team a would have 2 live contributions". Release 3e43869e accepts both.
- **Cause:** `count_team_entries` in `write/plan/named_versions.rs` counts a contribution that is no longer live for its first pusher, and not for the team whose slot had it in that version.
- **Fix:** None yet. Count it for any owner that stays within the limit.
- **Test:** `testing/cases/bugs/max_live_refuses_served_version.py`.
