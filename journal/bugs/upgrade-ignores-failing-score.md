# During an upgrade, an old node ignored a failing score

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** A node of 3e43869e read only `accuracy`, and promoted past `accuracy!evaluation=0.2`. A correction through that node left the stale value behind.
- **Cause:** Qualified keys were written before the finalization.
- **Fix:** Until then, a second team's value is refused.
- **Cost:** Until then, a team that sets a key first locks out an evaluator with a `write` token, which gets an error.
- **Test:** `a_second_teams_value_needs_a_fleet_in_which_every_node_reads_it`.
