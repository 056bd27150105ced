# Adapter from merge survives retraction

- **Found by** an independent model-run test of inputs.
- **Symptom.** The saved modules of an adapter that was trained from a merge kept other teams' deltas after their retraction.
- **Cause.** No lineage check ran for an adapter.
- **Fix.** It runs for an adapter with any tensor besides its factors, and reads the digest of the model that `base_model_name_or_path` names. See [the design](../pushing-what-was-trained.md#the-parent).
- **Test.** `test_an_adapter_needs_its_parent_only_for_saved_modules` in `python/tests/test_parents.py`.
- **Cost.** Such a push takes the request for the parent that a checkpoint takes.
