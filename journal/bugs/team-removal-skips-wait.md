# A team's removal skipped `--wait`

- **Found by:** an independent model-run test of the limits that the journal and documents admit.
- **How it showed:** A repeated `retract --team --wait fleet` exited with 0 while a node served the contribution.
- **Cause:** A request that emptied no slot had no `write_id`, and the command line then skipped the wait. An empty fork did too.
- **Fix:** The response always has a `write_id`, which covers the team's earlier removals. The command line fails without one. See [the
  design](fleet-wait-succeeds-in-partition.md).
- **Test:** `a_request_that_changes_nothing_still_waits` in `crates/cli/tests/system/waits.rs`, and `the_cutoff_of_a_team_covers_only_its_removals` in
  `crates/protocol/src/outcome/tests.rs`.
- **Cost:** Such a wait reads all record headers about once a round on each node, and fails for a node that cannot store the pool's records.
