# A starting node listed the pools of its old disk

- **Found by:** An independent model-run test of operations.
- **Symptom:** With a token that was newer than the process, `pool list` showed a purged pool and lacked a new one.
- **Cause:** `list_pools` did not check the catch-up, and relied on the check of the token.
- **Fix:** It gives `catching_up`.
- **Test:** `serves_only_diagnostics_until_it_has_caught_up` in `crates/cli/tests/system/tokens.rs`, and `testing/cases/bugs/catching_up_node_lists_pools.py`.
- **Cost:** None.
