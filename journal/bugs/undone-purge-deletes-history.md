# A purge that a restore undid had deleted the version history

- **Found by:** A model-run reading of the code.
- **Symptom:** After the heal, the purge's side lacked its earlier versions, so `log` omitted them and only another node's copy could resolve their digests.
- **Cause:** A node deleted `history/POOL_ID` at the purge, which had been final in earlier releases.
- **Fix:** The history stays, like the records. A partition may last any time, so no delay would be safe.
- **Test:** The system test `a_purge_that_a_concurrent_restore_undoes_keeps_the_history`. It replaces the assertion that a purge empties `history/`.
- **Cost:** A purged pool's history takes space until its node is replaced, within the limit of any pool's.
