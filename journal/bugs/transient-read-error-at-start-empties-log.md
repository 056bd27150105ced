# A passing read error at a start empties the record log

- **Found by:** an independent model-run test of the leads from a design review.
- **Symptom:** Reads of `records.log` gave EIO for 3 s while the nodes started. All became ready, and answered `pool_not_found`.
- **Cause:** The scan took unread blocks for damage, and the node rewrote the log from what it had read. `node-id`, `members` and `key-fingerprints` were replaced in the same way, and the version history hid its versions until a restart.
- **Fix:** [Read errors are not damage](../read-errors.md), which also has the costs.
- **Test:** The fault scenario `read-errors-at-start`. The unit tests `records_that_a_start_cannot_read_return_while_it_runs_or_at_the_next_start`, `an_append_and_a_repair_in_place_spare_the_unread_end_of_the_log`,
  `an_unreadable_small_file_fails_the_start_and_is_not_replaced`, `a_passing_read_error_hides_no_version_and_reuses_no_sequence_number`, and the two about unread records in `core/staleness_tests.rs`.
