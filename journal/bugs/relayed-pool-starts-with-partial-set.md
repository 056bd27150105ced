# A pool whose records a peer relayed started with a part of them

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Empty nodes that started before the survivor published a part of 2,500 contributions, despite [the first fix](early-empty-nodes-serve-partial-set.md).
- **Cause.** A node forwards each page that it fetches. Its peers then have all that it has, and so saw no node that was ahead.
- **Fix.** No new pool starts within a step's timeout after a large page of records.
- **Test.** `a_pool_that_a_peer_relays_in_pages_starts_with_all_of_its_records`.
- **Cost.** A pool that arrives with or beside over 500 records starts 5 s later. If its source is cut off between two pages, the node publishes what has arrived, like any side of a partition.
