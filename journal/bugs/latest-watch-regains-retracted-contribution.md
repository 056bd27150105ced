# `watch` announced a retracted contribution again

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** After a failover to a lagging node, an event added a contribution whose removal had been printed.
- **Cause:** Only the events of a channel were checked.
- **Fix:** `watch` applies the follower's rule to the removals of earlier streams. See [follower removals](../follower-removals.md).
- **Test:** `a_watcher_does_not_go_back_past_a_retraction` in the system tests.
- **Cost:** One request and about 50 bytes for each removal. `watch` prints only warnings while every node lags.
