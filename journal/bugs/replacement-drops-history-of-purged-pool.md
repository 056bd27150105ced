# Replacing every node lost a purged pool's version history

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After `--restore-pool`, a rollback by digest gave `version_not_found`, but only if the nodes had been replaced since the purge.
- **Cause:** Nodes keep that history, but left purged pools out of the copy and the handover.
- **Fix:** Both cover every pool.
- **Cost:** A start also lists the segments of purged pools.
- **Test:** The system test `a_node_copies_the_history_of_a_purged_pool`.
