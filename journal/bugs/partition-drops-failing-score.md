# After a partition, a team's score hid a failing one

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** A team and an evaluator, or an admin, set one key on two sides. After the heal only one value counted, and the promotion passed. 3e43869e has it too.
- **Cause:** Keys were qualified only when a write was planned, so concurrent writes both took the plain key, which was one register.
- **Fix:** Each key has a register for each team, and one for the admins. `AnnotationSet::get_entries` derives the listed keys from them, for listings, requirements and plans. No format changes.
- **Cost:** A sequence does not show which writes its client has read. So a score that another team has replaced under 3e43869e looks concurrent, and counts again; the changelog has the step. A loaded version keeps a record for each team and key.
- **Limit:** A node of 3e43869e still lists and checks one value, as `previous_node_checks_one_concurrent_score` shows.
- **Test:** `a_concurrent_score_hides_none_of_another_team_or_of_an_admin`, and the script `partition_drops_failing_score`. The simulation's oracle checks each team's score, the suffix of each stored key, and conflicts across suffixes.
