# A team's own contribution hides unsampled rows (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** An unmarked continuation is accepted, and keeps another team's retracted rows.
- **Cause:** `equals_base` tests the whole version, before the team's own contributions are excluded.
- **Options:** Test the remainder. No fix has been tried.
- **Test:** `own_contribution_hides_unsampled_rows`, an expected failure.
