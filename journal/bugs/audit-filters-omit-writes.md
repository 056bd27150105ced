# The audit's filters omitted rollbacks and restrictions

- **Found by:** an independent model-run test of the workflows.
- **Symptom:** `--version` omitted a rollback to that digest, and `--contribution` the `deactivate --team` that restricted a staged contribution.
- **Cause:** No record of a rollback had its digest, and only a deactivation's batch was listed.
- **Fix:** An attributed part of a rollback ends with the digest, on which no state depends. The restriction of a contribution that is not live gets an entry, with its id.
- **Cost:** Earlier rollbacks still name no version.
- **Test:** `test_filters_find_every_write_to_their_target_and_no_duplicate`.
