# A wait failed for another team's retracted contribution

- **Found by:** an independent model-run test of client histories.
- **How it showed:** A repeated `push --wait` failed for good after a rollback or a fork.
- **Cause:** The request returned the `write_id` of the whole rollback or fork.
- **Fix:** Its `write_id` covers only its own contribution in that batch. See [the design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_repeated_request_does_not_wait_for_the_other_contributions_of_a_fork` in `crates/cli/tests/system/waits.rs`.
- **Cost:** None.
