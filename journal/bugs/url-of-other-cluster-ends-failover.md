# A URL of another cluster ended a client's failover

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Commands and `pull --follow` exited with `unauthenticated`, although their other URLs worked.
- **Cause:** Every `unauthenticated` was final, but a wrong signature depends on the node that checks it.
- **Fix:** That refusal is final only if every URL gives it in one round. A follower that gets it for a request to a single node asks the other URLs.
- **Test:** `another_cluster_key_is_final_only_if_every_url_has_one` in `crates/client/tests/failover.rs`, and the script `url_of_other_cluster_ends_failover`.
- **Cost:** With a wrong token and a URL that is down, the error is the failed connection, followed by the refusal. A running follower then keeps retrying.
