# Purged base stays and spreads

- **Found by** an independent model-run test of storage.
- **Symptom.** A purged pool's base stayed on the disks, and new nodes fetched it.
- **Cause.** Another pool had the same delta, which was stored as its difference from that base. A file's base is held for as long as the file.
- **Fix.** A node replaces such files with their canonical form, verified and fsynced, and then deletes the base. This is now one cause of [a rebase](../holding-chains.md).
- **Test.** The script `purged_base_stays_and_spreads`.
- **Cost.** Those deltas lose their encoding, and so take their canonical size. A node without room for that keeps the base, and logs a warning.
