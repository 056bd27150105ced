# An isolated node refused the retry of a saved write

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A saved promotion, rollback or push got `refused`, which means that nothing changed.
- **Cause:** Checks that precede the write's plan need a quorum.
- **Fix:** `convert_retry_error` gives `outcome_unknown` if the node has records that an earlier attempt may have written. Pins, forks and team-wide writes use it too. A node without those records cannot tell a retry from a first attempt, which it must refuse; the clients then keep the earlier unknown outcome.
- **Test:** `testing/cases/bugs/retry_at_isolated_node_is_refused.py`, and the system test `a_node_without_a_quorum_does_not_refuse_the_retry_of_a_saved_fork_or_team_removal`.
- **Cost:** A new push of a payload that its team has pushed before, or an unguarded pin, promotion, fork or team-wide write that resembles a saved one, also gets `outcome_unknown` there.
