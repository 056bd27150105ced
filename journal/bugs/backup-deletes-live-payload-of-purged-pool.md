# The recovery of a purged pool deleted a live payload

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A payload was retracted in one pool and live in another. After a purge of that one, `backup create` deleted the last copy.
- **Cause:** A retraction in any pool removed the payload from every deleted pool of the backup.
- **Fix:** Only the pool's own retraction, or `--prune-deleted-pools`, deletes it.
- **Test:** System test `a_retraction_deletes_a_payload_unless_a_purged_pool_that_is_not_pruned_had_it_live`.
- **Cost:** A payload that is retracted after the purge of a fork stays in the backup until that flag, with a warning.
