# A follower of `latest` at a cut-off node missed a retraction in its base

- **Found by** an independent model-run test of the clients.
- **Symptom.** It reported nothing until the heal, although its other URL had the retraction.
- **Cause.** The comparison of nodes ended at equal set digests, which such a retraction does not change.
- **Fix.** It also compares the base's retractions with those that the reader has seen.
- **Cost.** One request for the pool's summary every 10 s, or only once if the pool has no ancestors.
- **Test.** `leaves_a_node_that_lacks_a_retraction_in_the_base` in the system tests.
