# A proxy's retry hid a saved write

- **Found by:** An independent model-run test of clients.
- **Symptom:** Behind nginx, a saved retraction was answered with `refused`.
- **Cause:** A duplicate without a quorum was refused like a new write.
- **Fix:** It gives `outcome_unknown`. A node that lacks the record cannot know of the first attempt, so the manual also turns a balancer's retries off.
- **Test:** `the_retry_of_a_saved_write_never_reports_that_nothing_changed` in the system tests `slot_plans::`, and `testing/cases/bugs/proxy_retry_hides_saved_write.py`.
- **Cost:** A repeated write without a quorum exits with 3 instead of 1.
