# An isolated node dropped a published contribution

**Found by** an independent model-run test of the limits that the journal and the documents admit.

**How it showed.** A bit of a payload flipped on a node that was cut off. After 20 s it replaced its intact model by one without that contribution, and stayed ready.

**Cause.** 20 s without a chunk counted as a loss, although the node could not ask anybody.

**Fix.** An omission also needs a complete search of the fleet; see [missing-payloads.md](../missing-payloads.md).

**Cost.** Such a node publishes no new version of the pool until the heal. After a retraction it serves no `latest`.

**Tests.** `a_lost_payload_pauses_merges_until_a_search_finds_no_holder`, `a_search_needs_two_other_nodes_that_have_caught_up`, the simulation's
`RemovalNeedsRetraction`, and the script `damaged_payload_dropped_in_partition`.
