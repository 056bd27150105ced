# Empty nodes that started before a survivor never copied its retained files

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Replacing the survivor then lost a replaced checkpoint within its period.
- **Cause.** The nodes completed their backfill as a new fleet, before any record arrived.
- **Fix.** A node whose catch-up found no record repeats the backfill once its first pool is synced, if it lacks a retained blob.
- **Test.** The script of this name.
- **Cost.** Such a node is not ready again until it has the files.
