"""In a fleet of two regions, replacements above the link's rate stop one region, and almost no write is acknowledged.

Promise: docs/internals/distribution.md ("the node finishes one payload, publishes it, and skips to the newest one"), and
docs/internals/promises.md, 25 ("a steady stream of writes does not stop publication").
Trigger: 3 of 6 nodes are a region that receives at 4 Mbit/s, so a 2 MB delta takes it 4 s. A team replaces one slot every
second for 70 s, without waiting for the previous push.
Expected: each node of that region serves one of the last 30 pushes that the first region has served.
With the bug: they serve none, or one of the first.
Control: no rate limit.
"""

from concurrent.futures import ThreadPoolExecutor

from leads_support import *

FAST_NODES, SLOW_NODES, PUSH_COUNT, MAX_MISSED_COUNT = [0, 2, 4], [1, 3, 5], 70, 30


def find_violations(is_control):
    with FaultCluster(6, bulk_size=500_000) as cluster, ThreadPoolExecutor(PUSH_COUNT) as executor:
        set_ethernet_mtu()
        start_cluster(cluster)
        if not is_control:
            cluster.limit_links([(FAST_NODES, SLOW_NODES)], 4)
        pushes, path, served_indexes = [], f"{POOL_PATH}/contributions?slot=run&force=true", set()
        for index in range(2, 3 * PUSH_COUNT, 3):
            start_time, body = get_time(), encode_tensors(create_delta(index))
            pushes.append(executor.submit(cluster.send_request, 0, "POST", path, body, timeout=90))
            time.sleep(max(0, start_time + 1 - get_time()))
            served_indexes.update(cluster.get_markers(0))
        outcomes = collections.Counter(
            push.result().code or "acknowledged" if push.done() else "pending" for push in pushes
        )
        print(f"pushes: {dict(outcomes)}; node 0 has served {len(served_indexes)}")
        violations = []
        for node in SLOW_NODES:
            served_index = max(cluster.get_markers(node), default=-1)
            missed_count = sum(index > served_index for index in served_indexes)
            print(f"node {node} has missed {missed_count}")
            violations += [f"node {node} has missed {missed_count} pushes"] * (missed_count > MAX_MISSED_COUNT)
        cluster.kill_nodes(cluster.nodes)
        return violations


run_case(find_violations)
