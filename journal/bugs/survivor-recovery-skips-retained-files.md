# Empty nodes did not copy a sole survivor's retained files

- **Found by** an independent model-run test of operations.
- **Symptom.** Empty nodes with `--whole-fleet-start` became ready without them. Replacing the survivor then lost a deleted pool and a replaced checkpoint.
- **Cause.** The listing of retained files waited 2 s for a peer that was catching up, and the survivor took 4 s. The search that follows ran only if a member had no link.
- **Fix.** A new node searches whenever any live member has listed nothing, and [repeats the search](backfill-search-misses-holder.md) until all have answered.
- **Test.** `a_new_node_searches_for_the_retained_payloads_of_a_peer_that_has_listed_nothing`.
- **Cost.** A silent peer delays a new node's readiness until it is marked down.
