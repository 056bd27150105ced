# Reconnected replicas prolonged a stuck write

- **Found by:** the simulation, with seed 160003718 on `a5d4d02`.
- **Symptom:** A push to a pool whose base was lost had no answer after 79 s.
- **Cause:** A replica that was selected again over a new link fetched the payload again. Progress was tracked by link, so that restarted `PROGRESS_TIMEOUT` each time.
- **Fix:** Progress is tracked by node id. A node may repeat its progress once in a write, and not over a new link after 30 s without new progress.
- **Test:** `a_stuck_replica_does_not_prolong_a_write_by_repeating_its_progress_over_new_links`, and `a_node_that_was_stuck_repeats_no_progress_over_a_new_link`.
- **Cost:** A write may be refused while its only unfinished replica fetches a file for the third time. Each further node that is tried still restarts the timeout.
