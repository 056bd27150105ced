# A region of full disks has no ready node (open)

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** All 4 nodes of a region stay unready because of one pool, so a load balancer passes neither reads nor the retractions that would free space.
- **Cause:** `Core::check_readiness` ignores whether any peer is ready.
- **Possible fix:** Use the rule of `--max-lag`: a node that can serve is unready only while a peer in its region is ready.
- **Test:** `full_region_has_no_ready_node`, an expected failure.
