# The retry of a retraction deleted a concurrent push's payload

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** After a partition and a lost response, one `retract` deleted another team's acknowledged payload everywhere, and exited with 0.
- **Cause:** The client confirmed any `conflict_id` in a response, and could not tell a decision from a retry.
- **Fix:** The client confirms nothing by itself. `retract` prints the id, and deletes that payload only with `--conflict-id`.
- **Test:** The script `repeated_retraction_deletes_concurrent_push`, and the one of this name.
- **Cost:** Deleting such a payload takes two commands.
