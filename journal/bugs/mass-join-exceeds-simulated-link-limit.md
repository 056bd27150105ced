# A mass join exceeds the simulation's link limit (open)

- **Found by:** `mergemesh-sim control-plane --nodes 1000`, with seed 0. The join passes with `--seed 1`, and so does `run --scale 1000 --seeds 1`.
- **Symptom:** `BoundedLinks` fails 1.5 s into the join: one node has 280 links, and the limit is 128.
- **Cause:** 128 is the sum of the fixed limits. `compute_inbound_limit` exceeds them for a much smaller region, which the first member of a region
  appears to be in until the others are known.
- **Fix:** None has been tried. A region that really is that small needs those links for its writes.
- **Test:** That command. It has not been run with real nodes.
- **Cost:** Two file descriptors for each link, so about 2,000 at most among 1,000 nodes. A node raises its soft limit to the hard one, which is 65,536 in
  `deploy/mergemesh.service`, and gives clients a quarter.
