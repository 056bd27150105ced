# A lost payload blocks a team's deactivation

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** `deactivate --team` gives `version_gone` after 7 s, and the team's other contributions stay live.
- **Cause:** A deactivation [leases its payloads](partitioned-deactivation-keeps-no-payload.md), and a team's is one write.
- **Fix:** In a finalized fleet, the write goes on with [an unleased removal](../unleased-removals.md).
- **Test:** `the_deactivation_of_a_team_keeps_all_but_its_lost_payloads_beside_concurrent_replacements` in `write/plan/tests/governance.rs`, the system test
  `the_deactivation_of_a_team_succeeds_without_a_lost_payload`, and the script of this name.
- **Cost:** The write first searches for the payload. Promise 55 names the payload that it does not store.
