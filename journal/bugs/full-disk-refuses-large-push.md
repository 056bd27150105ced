# A full disk refused every large push

- **Found by:** an independent model-run test of the fixes for eviction.
- **Symptom:** A valid push that exceeded the reserve got `catching_up` at each attempt, although expirable payloads filled the disk.
- **Cause:** Two fixes conflicted: the comparison with the base opened the file of an upload that had been validated without one.
- **Fix:** Such an upload is compared when it is sent again.
- **Test:** `testing/cases/bugs/full_disk_refuses_large_push.py`, which `scripts/test` runs.
- **Cost:** An upload that then fails that comparison has evicted in vain.
