# A node with a long history takes more memory after a restart

- **Found by:** a rerun of an earlier test of resources, whose limit is 600 bytes for each record.
- **Symptom:** After 100,000 replacements and a restart, a node took 592 to 613 bytes for each of 200,004 records, in three runs. Release `1060378` took 535 and 550.
- **Cause:** Mostly not the records: without peers, a node's anonymous memory is 108 MiB, against 105 MiB for the release. With peers it is 116 MiB, against 108 MiB.
  The likely cause is the copy of their version histories at each start, which also raised that start's CPU time from 3 s to between 8 and 16 s.
- **Fix:** `malloc_trim` after that copy changed nothing. [Old records](../old-records.md) are no longer in memory.
- **Test:** `long_history_grows_memory_and_listings`. A port of that test, with a second pool in its baseline, measured 583 bytes and so did not fail.
