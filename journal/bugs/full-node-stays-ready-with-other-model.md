# A full node stayed ready with another model than the fleet's

- **Found by:** an independent model-run review of the documented limits.
- **Symptom:** A node without room for a new payload served versions without it, and a load balancer kept sending readers there.
- **Cause:** Readiness covered only the space for records and models.
- **Fix:** A node is not ready once a live payload has lacked space for 20 s. It still answers requests, and serves retractions.
- **Test:** `testing/cases/bugs/full_node_stays_ready_with_other_model.py`.
- **Cost:** If every node lacks some payload, none is ready. The retractions that free space must then go to a node's own address.
