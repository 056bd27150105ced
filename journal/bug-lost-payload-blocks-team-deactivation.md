# A lost payload blocks a team's deactivation (open)

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** `deactivate --team` gives `version_gone` after 7 s, and the team's other contributions stay live.
- **Cause:** A deactivation [leases its payloads](bug-partitioned-deactivation-keeps-no-payload.md), and a team's is one write.
- **Fix:** None has been tried. A node cannot tell a lost payload from one behind a partition, whose holders could evict it. The write could skip that
  contribution, but its answer and promise 61 have no such case.
- **Test:** `testing/cases/bugs/lost_payload_blocks_team_deactivation.py`, which is expected to fail.
- **Cost:** The admin must deactivate the others by id, or retract the lost one first.
