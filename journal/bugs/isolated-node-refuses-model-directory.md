# A node that was cut off refused a pool without config files

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** `pull --output DIRECTORY` and the Hub protocol gave `catching_up` until the heal, although the node had the model.
- **Cause:** Both list the pool's files first, and an empty list needs the peers' confirmation.
- **Fix:** If no node can confirm it, `pull` takes what one knows, with a warning, unless it would delete files of an earlier pull. The Hub
  protocol serves weights under the commit without files, and still denies no file.
- **Test:** `an_isolated_node_serves_what_it_has_and_denies_nothing` in `crates/cli/tests/system/stale_nodes.rs`.
- **Cost:** Such a pull first waits for two failed refreshes. Its output lacks files that were added on the other side of the partition.
