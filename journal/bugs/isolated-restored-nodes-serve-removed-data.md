# Restored nodes in a partition served removed data

- **Found by:** An independent model-run test of the limits that the journal and documents admit.
- **Symptom:** 3 of 7 nodes became ready after 7 s, with a retracted delta, a deleted pool, a removed pin and a revoked token.
- **Cause:** 6 s without news of a running fleet ended the catch-up.
- **Fix:** A cold start also needs word from more than half of the remembered nodes.
- **Test:** `half_of_the_known_nodes_wait_until_the_operator_declares_the_start` in `testing/sim/tests/cold_start.rs`, and `testing/cases/bugs/isolated_restored_nodes_serve_removed_data.py`.
- **Cost:** A fleet that has lost half of its nodes needs `--whole-fleet-start`; see [cold-start-majority.md](../cold-start-majority.md).
