# A follower behind a load balancer regained a retracted contribution

- **Found by** an independent model-run test of the clients.
- **Symptom.** With one cut-off node behind a round-robin balancer, outputs that had lost a retracted delta got it back.
- **Cause.** The manifest and `/removals` came from two nodes. The lagging one listed no removal, so none was logged.
- **Fix.** A list that omits a contribution counts only if it comes from the manifest's node, by `X-Node-Id`, or from one that serves the same digest. Otherwise the request is repeated, and then the update. Plain pulls of `latest`, `watch` and live models share that code. Requiring the same node was rejected, since that takes as many attempts as the balancer has nodes.
- **Cost.** Up to 8 requests for each 100 contributions while nodes disagree. Nodes of 3e43869e send no id, and are trusted as before.
- **Test.** `takes_no_removals_from_a_node_that_lags_behind_the_version` in the system tests.
