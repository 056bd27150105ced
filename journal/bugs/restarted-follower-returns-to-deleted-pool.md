# A restarted follower returned to a deleted pool

- **Found by:** the developers, by reading.
- **Symptom:** After a restart at a node that lacked a pool's deletion, the output changed from the new pool's model to the deleted one's.
- **Cause:** The follower took any other pool of that name for a later one.
- **Fix:** Its file keeps the name's deletion count, and it skips the nodes with a lower one.
- **Test:** `does_not_return_to_a_deleted_pool_after_a_restart` in the system tests.
- **Cost:** One fsync at the first start, if the name has had a deletion.
