# A new link caused hedges in a slow second region

- **Found by:** a model's diagnosis of the simulation's lag tests, in which [a reservation for every slot push](duplicate-push-displaces-simultaneous-push.md) had left a write unanswered for 60 s.
- **Symptom:** 8 entry nodes overload a second region that receives 500 kB/s for 120 s. Pushes with a guard then took longer to converge than others. It is no hang: all writes of 52 runs were acknowledged.
- **Cause:** A push adds no hedge for a queued replica while all remote peers are slow. The peer of a new link counted as not slow until its first summary. So each dial, as to a remote arbiter,
  hedged every queued write of the node, and the hedges imported the payloads again over the same link.
- **Fix:** Only a peer that can be a replica counts, which needs its summary.
- **Cost:** A hedge on a new link's peer starts with its summary, and it could not be selected earlier.
- **Test:** `a_new_link_causes_a_hedge_of_a_queued_replica_only_if_its_peer_is_not_slow`.

The workload of `a_slow_region_of_two_advances_under_replacements_through_many_nodes`, for seeds 0 to 25:

| Pushes | Median time to converge after the load | Maximum | Runs over 60 s | Mean hedges |
|---|---|---|---|---|
| With a guard, before | 50 s | 168 s | 8 | 29 |
| With a guard, after | 34 s | 130 s | 5 | 20 |
| Without, before | 40 s | 125 s | 4 | 19 |
| Without, after | 39 s | 124 s | 3 | 18 |

**Open:** The slowest runs still have about 50 hedges and hundreds of repeated chunk requests, with or without a guard. One remote peer that has not declared itself slow is enough for a hedge.
Without that condition, 5 of the 6 slowest seeds with a guard converged within 38 s. It stays, since a queued replica on one slow node needs its hedge.
