# An isolated node refused the retry of a saved write

- **Found by:** An independent model-run test of the fixes.
- **Symptom:** A saved promotion, rollback or push got `refused`, which means that nothing changed.
- **Cause:** Checks that precede the write's plan need a quorum.
- **Fix:** `convert_retry_error` gives `outcome_unknown` if the node has records that an earlier attempt may have written. Pins use it too.
- **Test:** `testing/cases/bugs/retry_at_isolated_node_is_refused.py`.
- **Cost:** A new push of a payload that its team has pushed before, or an unguarded pin or promotion that resembles a saved one, also gets `outcome_unknown` there.
