# `watch` ended when its node restarted

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** It exited with `unreachable`, and Python's generator raised an error.
- **Cause:** The first failed reconnection was final.
- **Fix:** After its first stream, it has the follower's retry policy.
- **Test:** `a_watcher_outlasts_an_outage_of_every_node` in the system tests.
- **Cost:** An outage gives warnings instead of an exit.
