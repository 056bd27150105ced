# A push without a quorum evicted retained payloads

- **Found by:** an independent model-run test of the fixes for eviction.
- **Symptom:** An upload that was too large for the reserve evicted on a node whose peers were down, and was refused afterwards.
- **Cause:** `write_unstored_upload` ignored whether its refresh had any answer.
- **Fix:** It needs the answers of 2 peers before it evicts.
- **Test:** `testing/cases/bugs/refused_push_evicts_retained_payloads.py`, which `scripts/test` runs.
- **Cost:** None.
