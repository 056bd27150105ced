"""A contribution returns to `latest` after every node has served the version without it.

Promise: the brief ("That contribution never reappears in any later merged version"), and promise 31 of release 3e43869e.
Trigger: the fsyncs of 3 nodes take 10 s. One retraction is being stored, and a second one queues behind it. Every node serves the
version without the contribution. All nodes are then killed, and restarted.
Expected: no node serves the contribution after a version without it.
With the bug: every node serves it again, since no file has the retraction.
Control: the nodes are killed after the retraction's acknowledgement.
"""

from concurrent.futures import ThreadPoolExecutor

from leads_support import *


def find_violations(is_control):
    with FaultCluster(3) as cluster, ThreadPoolExecutor() as executor:
        start_cluster(cluster)
        contribution_ids = [cluster.push_delta(0, index)["contribution_id"] for index in (1, 3, 4)]
        cluster.wait_for_markers(cluster.nodes, [1, 3, 4])
        paths = [f"{POOL_PATH}/contributions/{it}" for it in contribution_ids]
        with cluster.inject_fault(cluster.nodes, "fsync,fdatasync", "delay_enter=10000ms", "records.log"):
            executor.submit(cluster.send_request, 0, "DELETE", paths[2], timeout=40)
            time.sleep(0.5)
            retraction = executor.submit(cluster.send_request, 0, "DELETE", paths[0], timeout=40)
            wait_until(lambda: all(cluster.get_markers(node) == [3] for node in cluster.nodes), 6)
            before = {node: cluster.get_markers(node) for node in cluster.nodes}
            if is_control:
                assert retraction.result().status == 200, retraction.result()
            cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(3)
        after = {node: cluster.get_markers(node) for node in cluster.nodes}
        print(f"before: {before}; after: {after}; the retraction: {retraction.result().code}")
        return [f"node {node} has served [3], and then {it}" for node, it in after.items() if before[node] == [3] != it]


run_case(find_violations)
