# The audit listed repeated stagings and deactivations

- **Found by:** an independent model-run test of the workflows.
- **Symptom:** A command with `duplicate: true` added an entry.
- **Cause:** It stores an empty `Keep`, and an admin's a second restriction, to guard against delayed requests. Those were attributed.
- **Fix:** `mark_duplicate_records` covers both.
- **Test:** `test_filters_find_every_write_to_their_target_and_no_duplicate`.
