# An invalid upload evicts retained payloads

- **Found by:** an independent model-run test of the admitted gaps.
- **Symptom:** On full disks, a checkpoint that was pushed as a delta made each node evict 2 of 7 payloads, and then got `invalid_payload`. Two rollbacks gave `version_gone`.
- **Cause:** An upload that fits only after an eviction is validated without a file. The comparison with the base and the search for a parent needed the file, so they ran at the second attempt, after the eviction.
- **Fix:** Such an upload keeps its header and the ranges that those two checks sample, and is checked like any other before it evicts.
- **Cost:** About 256 KiB, and 512 bytes for each tensor, while such an upload runs. A valid upload still evicts, gets `disk_full` and must be sent again.
- **Test:** `testing/cases/bugs/refused_upload_evicts.py`.
