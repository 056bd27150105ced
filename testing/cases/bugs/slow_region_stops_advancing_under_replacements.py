"""A region that cannot keep up with one slot stops advancing, because writes select its nodes as replicas.

Promise: "the node finishes one payload, publishes it, and skips to the newest one" (docs/internals/distribution.md).
Trigger: 3 of 9 nodes are a region that receives at 4 Mbit/s, so a 2 MB delta takes it 4 s. A team replaces one slot
every second for 70 s.
Expected: each node of that region serves one of the last 30 pushes.
With the bug: they serve one of the first pushes.
Control: no rate limit.
"""

from slot_support import *

NODE_COUNT, SLOW_NODES, PUSH_COUNT, MAX_MISSED_COUNT = 9, [2, 5, 8], 70, 30


def find_faults(is_control):
    with SlotCluster(NODE_COUNT, bulk_size=500_000, region_count=3) as cluster:
        set_ethernet_mtu()
        start_cluster(cluster)
        if not is_control:
            cluster.limit_links([([node for node in cluster.nodes if node not in SLOW_NODES], SLOW_NODES)], 4)
        indexes = range(2, 3 * PUSH_COUNT, 3)
        for index in indexes:
            start_time, body = get_time(), encode_tensors(create_delta(index))
            cluster.send_write(0, "POST", "/v1/pools/sum/contributions?slot=run&force=true", body)
            time.sleep(max(0, start_time + 1 - get_time()))
        faults = []
        for node in SLOW_NODES:
            served_index = max(cluster.get_markers(node), default=-1)
            missed_count = sum(index > served_index for index in indexes)
            if missed_count > MAX_MISSED_COUNT:
                faults.append(f"node {node} has missed {missed_count} of {PUSH_COUNT} pushes")
        return faults


run_case(__doc__, find_faults)
