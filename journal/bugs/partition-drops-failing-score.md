# After a partition, a team's score hides a failing one (open)

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** A team and an evaluator, or an admin, set one key on two sides. After the heal only one value counts, and the promotion passes. 3e43869e has it too.
- **Cause:** Keys are qualified when a write is planned, so concurrent writes both take the plain key.
- **Possible fix, not tried:** `VersionWrites::apply_record` keeps the latest write of each key, team and role.
- **Test:** The script of this name, an expected failure.
