# A lost base blocked unpins and deactivations

- **Found by:** An independent model-run test of operations.
- **Symptom:** Both gave `refused` once every node had lost the pool's base.
- **Cause:** Their plans required the base on 3 replicas, as that of a push does.
- **Fix:** Their plans and that of `deactivate --team` omit the base, as that of a retraction does.
- **Test:** `no_removal_needs_the_base` in `write/plan/tests/governance.rs`, and `testing/cases/bugs/lost_base_blocks_unpin.py`.
- **Cost:** Promise 3 is weaker: the replicas of an unpin or a deactivation may lack the base, also while other nodes have it.
