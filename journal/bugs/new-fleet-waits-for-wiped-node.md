# A new fleet waited for a wiped node

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Four empty nodes never became ready.
- **Cause:** See [new-nodes-wait-for-wiped-node.md](new-nodes-wait-for-wiped-node.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
