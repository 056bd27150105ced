# A follower stayed at a cut-off node

- **Found by** an independent model-run test of earlier tests' leads.
- **Symptom.** A follower of `latest` kept a retracted delta, without a warning, although its other URLs served the retraction.
- **Cause.** Only a channel's follower compared URLs. Each update also restarted that comparison's timer, so a node with frequent versions was never compared.
- **Fix.** One task compares both kinds for as long as the follower runs. For `latest`, another node is ahead if it has a removal that the follower's node lacks. A single URL is compared with itself, since it may be a load balancer.
- **Cost.** One request every 10 s for each follower, and the other node's whole set if the digests differ. A node that lacks only additions is not left, since two sides of a partition would then alternate.
- **Test.** `leaves_a_node_that_lacks_a_removal` in the system tests.
