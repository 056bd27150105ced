# A node without space for records stopped a pool at a retraction

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** It served no `latest` for 20 s or more after the retraction of a replaced contribution.
- **Cause:** The retraction names the replacing batch as a prerequisite, and that batch could not use the reserve for removals.
- **Fix:** A batch that a stored record awaits is as urgent as a removal, unless it is a fork's. The backlog is retried as soon as such a record is stored.
- **Test:** `a_batch_is_urgent_once_a_stored_retraction_names_it`, and the script of this name.
- **Cost:** Such a batch takes a part of the reserve for removals.
