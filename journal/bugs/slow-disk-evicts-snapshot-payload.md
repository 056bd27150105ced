# A slow fsync evicted a payload that the snapshot needed

- **Found by:** the simulation, with seed 161009271 and `--sharing` on `a5d4d02`.
- **Symptom:** A node deleted an expired replaced payload that its snapshot still had, against promise 54. A restart would have had to rebuild the sums.
- **Cause:** A blocked publisher gives up those payloads, since it may be waiting for their space. A retraction whose fsync had taken 1 s counted as such a block.
- **Fix:** An unstored removal ends that hold only while the disk has refused a record.
- **Test:** `a_snapshot_keeps_its_payloads_while_a_removal_is_late_but_not_once_it_is_refused`.
- **Cost:** None.
