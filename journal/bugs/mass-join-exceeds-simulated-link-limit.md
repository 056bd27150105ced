# A mass join exceeded the simulation's link limit

- **Found by:** `mergemesh-sim control-plane --nodes 1000`, with seed 0.
- **Symptom:** `BoundedLinks` failed 1.5 s into the join: one node had 280 links, and the limit was 128.
- **Cause:** The check had only the fixed limits. A member of [a small region accepts more](small-region-gets-no-replica.md), and the first member of a region is in one until the others join.
- **Fix:** The check follows that rule, by the members that the node knew in the last 20 s. So it requires that the links end once the region has grown.
- **Rejected:** Raising the node's limit only after a delay. A region that really is small would get no replica of most writes in that time.
- **Test:** `the_first_member_of_a_region_has_many_links_only_until_the_others_have_joined`, with 176 nodes. It also injects a node that keeps the links. The join of 1,000 nodes was not repeated with the new check.
- **Cost:** Two file descriptors for each link, so about 2,000 at most among 1,000 nodes. A node raises its soft limit to the hard one, which is 65,536 in
  `deploy/mergemesh.service`, and gives clients a quarter.
