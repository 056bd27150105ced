# Behind a load balancer, the page hid a partition

- **Found by** an independent model-run test of the clients.
- **Symptom.** It showed a cut-off node's listing, with a retracted contribution as live, without the notice.
- **Cause.** The notice came from `/v1/fleet`, which another node had answered.
- **Fix.** The page notes each response's `X-Node-Id`. It has a notice while its data may be from a node that the fleet's status does not reach.
- **Cost.** None.
- **Test.** `test_says_that_a_load_balancer_has_taken_a_listing_from_a_cut_off_node` in `python/tests/test_fleet_page.py`.
