# The logs did not show what a leaked token had pushed

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The manual's search for a `token_id` found no contribution id.
- **Cause:** The entries with the token had only the pool's path, and `pushed a contribution` had only the team.
- **Fix:** That entry has the `token_id`. A push can take effect without an acknowledgement, so an earlier entry has the token and the payload hash, which listings show.
- **Test:** `test_log_names_the_token_of_each_push` in `python/tests/test_monitoring.py`, and the script `logs_do_not_link_token_to_contribution`.
- **Cost:** One more log entry for each push.
