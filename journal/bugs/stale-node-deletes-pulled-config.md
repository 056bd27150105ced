# `pull` deleted the config and the tokenizer

- **Found by:** An independent model-run test of clients.
- **Symptom:** A pull through a cut-off node removed those files from the output, with status 0.
- **Cause:** `find_files` reported that the pool had none although no peer had answered.
- **Fix:** It gives `catching_up` without the peers' answers.
- **Test:** `an_isolated_node_serves_what_it_has_and_denies_nothing` in `crates/cli/tests/system/stale_nodes.rs`, and `testing/cases/bugs/stale_node_deletes_pulled_config.py`.
- **Cost:** A node without peers lists no files of such a pool; see [isolated-node-refuses-model-directory.md](isolated-node-refuses-model-directory.md).
