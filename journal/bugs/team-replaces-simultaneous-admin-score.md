# A team replaced an admin's simultaneous score

- **Found by:** an independent model-run test of the core.
- **Symptom:** A team and an admin wrote the same failing score simultaneously, and both succeeded. The team then wrote a passing one, and promoted the version. 3e43869e lets any team replace any score.
- **Cause:** Both writes had the same sequence, and the team's prevailed. If the admin's token had the team's name, its request also counted as a retry of the team's, and stored nothing.
- **Fix:** The admins have [their own register](partition-drops-failing-score.md). A stored write counts as an attempt of a request only if both or neither are an admin's.
- **Cost:** A team's request that equals an admin's write under its name gets `forbidden` instead of `duplicate`.
- **Test:** `a_team_replaces_no_score_that_an_admin_has_written_simultaneously_with_its_own_value`.
