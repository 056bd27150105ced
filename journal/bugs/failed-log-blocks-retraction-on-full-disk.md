# A failed fsync blocked retractions on a full disk

- **Found by:** an independent model-run test of earlier tests' leads.
- **Symptom:** A node whose log was larger than the reserve stopped a pool until space was freed.
- **Cause:** After a failed fsync, the only repair was a whole new copy of the log.
- **Fix:** Without space for that, the node reads the log from the device, as a start does, and appends the records that it lacks.
- **Test:** `testing/cases/bugs/failed_log_blocks_retraction_on_full_disk.py`, and `a_repair_in_place_appends_only_the_lost_records` in
  `crates/store/src/record_log.rs`.
- **Cost:** One read of the log for each attempt.
