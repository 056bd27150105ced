# A lost base blocked unpins and deactivations

- **Found by:** An independent model-run test of operations.
- **Symptom:** Both gave `refused` once every node had lost the pool's base.
- **Cause:** Their plans required the base on 3 replicas, as that of a push does.
- **Fix:** They and `deactivate --team` lease the base, and drop it once a search of the fleet has found no holder. A first fix never leased it, so their sole survivor could be unable to serve the pool.
- **Test:** `every_removal_but_a_retraction_leases_the_base_unless_it_is_lost` in `write/plan/tests/governance.rs`, the system test `an_unpin_and_a_deactivation_succeed_without_a_lost_base`, and `testing/cases/bugs/lost_base_blocks_unpin.py`.
- **Cost:** Such a write waits up to about 8 s just after the loss.
