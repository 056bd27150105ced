# Other reads ended a running load

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After reads of 8 other pools, a load got 410 at once.
- **Cause:** Only the cache of 8 entries kept the model.
- **Fix:** A running download keeps its model, and the cache counts entries for each pool. See [running downloads](../running-downloads.md).
- **Test:** `other_reads_do_not_end_a_running_load` in the system tests.
- **Cost:** An abandoned download keeps a model file for 60 s, unless the disk is full.
