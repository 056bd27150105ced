# A node with a full disk did not start during a key rotation

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** It refused the reload of step 2, and then exited at each start with "No space left on device".
- **Cause:** `key-fingerprints` was written without the reserve.
- **Fix:** The write uses the reserve. If that is spent, a rotation only logs a warning.
- **Test:** `testing/cases/bugs/full_node_does_not_start_during_rotation.py`, which `scripts/test` runs.
- **Cost:** None.
