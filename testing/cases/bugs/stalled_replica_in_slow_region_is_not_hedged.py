"""A write is acknowledged in one region, since its only remote replica has a stalled disk and is not hedged.

Promise: docs/internals/promises.md, 4 ("The replicas span two regions" while a second region is reachable).
Trigger: large pushes saturate the link to the second region, so its nodes declare themselves slow. The fsyncs of the
record log of two of its 3 nodes then take 8 s. The third is healthy. Teams retract contributions.
Expected: every acknowledgement names two regions.
With the bug: some take 5 s, and name one region.
Control: no large pushes.
"""

from concurrent.futures import ThreadPoolExecutor

from leads_support import *

LOCAL_NODES, REMOTE_NODES = [0, 2, 4], [1, 3, 5]


def find_violations(is_control):
    with FaultCluster(6, bulk_size=500_000) as cluster, ThreadPoolExecutor(64) as executor:
        set_ethernet_mtu()
        start_cluster(cluster)
        ids = [cluster.push_delta(0, 3 * index)["contribution_id"] for index in range(9)]
        cluster.wait_for_markers(cluster.nodes, list(range(0, 27, 3)))
        cluster.limit_links([(LOCAL_NODES, REMOTE_NODES)], 8)
        for index in range(25 * (not is_control)):
            token, body = cluster.create_token(f"team-{index}", "write"), encode_tensors(create_delta(3 * index + 2))
            path = f"{POOL_PATH}/contributions?slot=run&force=true"
            executor.submit(cluster.send_request, 0, "POST", path, body, token, 90)
            time.sleep(0.8)

        def retract_contribution(index):
            start_time = get_time()
            response = cluster.send_request(LOCAL_NODES[index % 3], "DELETE", f"{POOL_PATH}/contributions/{ids[index]}")
            assert response.status == 200, response
            return round(get_time() - start_time, 1), response.body["replica_regions"]

        with cluster.inject_fault(REMOTE_NODES[:2], "fsync,fdatasync", "delay_enter=8000ms", "records.log"):
            results = list(executor.map(retract_contribution, range(len(ids))))
        cluster.kill_nodes(cluster.nodes)
        print("(seconds, regions):", results)
        return [f"acknowledged in {regions} after {seconds} s" for seconds, regions in results if len(regions) < 2]


run_case(find_violations)
