# The previous release started on a restored directory of a finalized fleet

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** It became ready with records that it could not decode.
- **Cause:** `backup restore` always wrote format 5.
- **Fix:** It writes format 6 if the records have the finalization.
- **Test:** `the_previous_release_refuses_a_restored_directory_of_a_finalized_fleet`.
