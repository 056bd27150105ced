# A node that was cut off refused a second pull into a directory

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The directory kept a retracted delta until the heal.
- **Cause:** The inventory had the weights, so it seemed that files could be deleted.
- **Fix:** Only other files count.
- **Test:** `an_isolated_node_serves_what_it_has_and_denies_nothing` in `crates/cli/tests/system/stale_nodes.rs`.
- **Cost:** None.
