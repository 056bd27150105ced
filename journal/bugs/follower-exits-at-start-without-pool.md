# Follower exits at start without pool

- **Found by** the developers, by reading.
- **Symptom.** A follower exited if its first node lacked the pool.
- **Cause.** `pool_not_found` was final before the first resolution.
- **Fix.** Every node is asked. A restarted follower retries until a node has the pool or a later deletion.
- **Test.** `starts_at_a_node_that_lacks_the_pool`.
- **Cost.** Every follower writes its progress log.
