# A stale rollback plan waited for a manifest

- **Found by:** the fault scenario `gap-promotion`.
- **Symptom:** A rollback to a channel that had moved since its plan gave `catching_up` instead of `conflict`, on a node that was fetching the new version.
- **Cause:** `write_rollback` read the slots from the pinned manifest before it compared the digests.
- **Fix:** It compares them first.
- **Test:** `mergemesh-faults run gap-promotion`.
