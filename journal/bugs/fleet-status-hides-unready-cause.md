# The fleet status called every unready node "catching up"

- **Found by:** a lead of an independent model-run test.
- **Symptom:** `status --fleet` and the fleet page suggested waiting for a node whose disk was full or failing.
- **Cause:** A node's report had only a flag for readiness.
- **Fix:** It has the cause from `/readyz`, and both show it. The JSON `state` keeps its values, since released clients refuse a new one.
- **Test:** `testing/cases/bugs/full_node_stays_ready_with_other_model.py`.
- **Cost:** The report changes in wire version 5.
