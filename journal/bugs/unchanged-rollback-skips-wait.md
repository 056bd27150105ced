# A rollback that changed nothing skipped `--wait`

- **Found by:** an independent model-run test of the limits that the journal and documents admit.
- **How it showed:** It exited with 0 while a node served another digest for 20 s more.
- **Cause:** It had no `write_id`, or that of an unrelated write.
- **Fix:** A rollback's `write_id` covers all earlier writes of the pool. See [the design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_request_that_changes_nothing_still_waits` in `crates/cli/tests/system/waits.rs`, and
  `a_cutoff_covers_earlier_pushes_and_weights_and_no_later_ones` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** Such a wait reads all record headers about once a round on each node, and fails for a node that cannot store the pool's records.
