# A follower behind a TCP load balancer compared its node with itself

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** It stayed at a cut-off node, and kept a retracted contribution.
- **Cause.** Every comparison reused one idle connection.
- **Fix.** With a single URL, each request of a comparison opens a connection.
- **Cost.** One connection per follower every 10 s. A balancer that keeps a client on one node allows no comparison.
- **Test.** `follower_compares_over_idle_connection`.
