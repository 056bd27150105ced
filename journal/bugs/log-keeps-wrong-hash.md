# A repaired node listed wrong model hashes in its log

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** After a rebuild, `/log` had the wrong hashes of earlier versions, although their manifests had the right ones.
- **Cause:** [The fix of the manifests](history-keeps-wrong-hash.md) missed the listing, which reads the history directly.
- **Fix:** `model_hash` is null in each entry from before the last rebuild. Confirming the entries was rejected, since a page would take a query or a merge for each.
- **Test:** The script of this name.
- **Cost:** The correct hashes of those entries are omitted too, and an earlier release's command line cannot read a page with such an entry.
