# A region of full disks had no ready node

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** All 4 nodes of a region stayed unready because of one pool, so a load balancer passed neither reads nor the retractions that would free space.
- **Cause:** `Core::check_readiness` ignored whether any peer was ready.
- **Fix:** `/readyz` uses `Core::check_routing`. A started node whose disk is full, failing or stalled, or whose pool is outpaced, fails it only while a linked peer in its region reports that it is ready.
  An unready node asks at each heartbeat, with the `LagRequest` that 3e43869e answers too. A peer's report ignores this rule, or two faulty nodes would alternate. So do the status and the metrics, so that the alerts still fire.
- **Test:** `a_full_disk_fails_the_routing_check_only_while_a_peer_in_the_region_is_ready`, and the script `full_region_has_no_ready_node`.
- **Cost:** `/readyz` fails up to one heartbeat, 2 s, later. A load balancer over several regions keeps a full region, and one whose healthy nodes are not linked to a full node keeps that node. Both serve versions that omit payloads.
