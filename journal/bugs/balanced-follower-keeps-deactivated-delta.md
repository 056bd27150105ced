# A follower behind a load balancer kept a deactivated contribution

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** It stayed at a cut-off node behind nginx, with `least_conn` and sometimes with round robin.
- **Cause.** It took another node's entry for that of its own node. Nothing checked which node a new stream had reached.
- **Fix.** It compares `X-Node-Id`. The comparison and the next stream repeat their request while it reaches the node in question.
- **Cost.** Up to 8 requests for one stream. A follower whose node only waits for a payload may open another stream.
- **Test.** `balanced_follower_keeps_deactivated_delta`.
