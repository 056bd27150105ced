# A team's own contribution hides unsampled rows

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** An unmarked continuation was accepted, and kept another team's retracted rows.
- **Cause:** `equals_base` tested the whole version, before the team's own contributions were excluded.
- **Fix:** A version is unsampled if the team's own deltas explain its whole sample.
- **Cost:** Beside such a version, an unmarked run's first push needs `--parent base`.
- **Test:** `test_a_new_run_needs_a_parent_beside_a_change_of_unsampled_rows`. `test_a_change_of_another_tensor_excludes_a_version` shows that a sampled change still excludes it.
