# A miscomputing node exceeded the time limit of a shared merge

- **Found by:** the simulation, with seed 81002115 on `93e517f`, and seed 161007998 with `--sharing` on `a5d4d02`.
- **Symptom:** `SharedMergeEnds` failed after 5 s. The node had computed every stripe within 2 s, two peers had outvoted it, and their patches were arriving over lossy links.
- **Cause:** The limit assumes that a node can finish alone. This node's own bytes are known to be wrong, so the right ones can only come through its link.
- **Why the product is unchanged:** Ending the job at the limit discards the patches. The next job then has no wait left and accepts the node's own wrong stripes, as the trace
  shows after each failed job. If it did not, it would fetch the same patches again and never end. The job already fails once no peer has sent a missing patch for 1 s.
- **Fix:** Promise 25 states this limit. For that node only, the check counts from the last correct patch of a stripe in which it is outvoted.
- **Test:** `a_node_that_is_outvoted_in_a_fallback_takes_the_bytes_of_its_peers`.
