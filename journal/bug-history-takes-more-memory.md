# The history of a slot takes more memory (open)

- **Found by:** a rerun of an earlier test of resources, whose limit is 600 bytes for each record.
- **Symptom:** After 100,000 replacements and a restart, a node took 613 bytes for each of 200,004 records. Release `1060378` took 535. Each is one run.
- **Cause:** Not measured. `Element` has two more fields, and `Slots` has `older_id_prefixes`.
- **Fix:** None has been tried.
- **Test:** None. A port of that test, with a second pool in its baseline, measured 583 bytes and so did not fail.
