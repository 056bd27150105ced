# `status --fleet` reported healthy nodes as silent

- **Found by:** an independent model-run test of operations, and one of large fleets.
- **How it showed:** 58 of 600 nodes were silent with 55 pools.
- **Cause:** A query carries at most 3 MiB, and the report ignored that rows were dropped.
- **Fix:** Each query covers a range of pool ids, which is halved if its answers are too large. A query that loses rows otherwise is repeated.
- **Test:** `collects_55_pools_from_600_nodes_within_the_size_limit_of_a_query` in `crates/node/src/service/fleet/report.rs`.
- **Cost:** One more flood for about every 20,000 pairs of a node and a pool.
