# Continuation of unsampled rows survives retraction

- **Found by** an independent model-run test of lineage.
- **Symptom.** A continuation of a version that changed only the last embedding rows was accepted without `--parent`, and kept a retracted delta.
- **Cause.** A version whose sample equalled the base's counted as excluded.
- **Fix.** The node reports `unsampled_version`, which the client treats like another team's retraction. A model without a tensor of 4,096 elements has no sample, and stays unchecked.
- **Test.** `test_a_new_run_needs_a_parent_beside_a_change_of_unsampled_rows` in `python/tests/test_parents.py`.
- **Cost.** In such a pool, the first push of an unmarked run from the base needs `--parent base`. An older client ignores the field.
