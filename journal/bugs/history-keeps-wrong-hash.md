# A repaired node kept a wrong model hash in its history

- **Found by:** an independent model-run test of the core.
- **Symptom:** After a rebuild, the manifest of an earlier version had the wrong hash, and its model gave 500.
- **Cause:** A rebuild replaced only `latest`, and every lookup trusted the history.
- **Fix:** A rebuild stores its time, which a node that copies the history adopts. The hash of an older entry then comes from a peer that computed it, or
  from a new merge. Correcting the entries at once was not built, since nothing shows how many are wrong.
- **Test:** The script of this name.
- **Cost:** After a rebuild, an uncached lookup of an older version takes a query, and a merge if no peer has computed it. If the version also has a
  retracted contribution, its manifest keeps the stored hash.
