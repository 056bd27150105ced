# A silent node stalled a download

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `pull` and `pull --follow` stayed 30 s with a node that was paused during a body.
- **Cause:** `stream_body` had no health check.
- **Fix:** It checks while it waits for a chunk.
- **Test:** `leaves_a_node_that_becomes_silent_during_a_body` in the client's tests.
- **Cost:** An idle follower with several URLs sends four health checks a second.
