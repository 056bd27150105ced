"""Two fleets with one cluster key become one fleet, for good, once an address passes from one to the other.

Promises: 2 and 26: a contribution leaves a node's versions only by a retraction or a write to its slot. fleet.md now
requires a key for each fleet, but no node enforces that.
Trigger: production (nodes 0 to 3) and staging (nodes 4 to 6) share a key, and have only their own seeds. Both have the pool
`sum`. Production stops node 3 with SIGTERM. Staging then adds an empty node at that address.
Expected: each fleet keeps its model.
With the bug: production dials its stopped member, and links. Staging's retraction removes production's delta 1 irrevocably,
and staging's delta 5 enters production's model.
Control: staging's new node has an address that production never had.
"""

from operations import *

PRODUCTION_NODES, STAGING_NODES = [0, 1, 2, 3], [4, 5, 6]


def check_case(is_control):
    with OperatedCluster(8) as cluster:
        for nodes in (PRODUCTION_NODES, STAGING_NODES):
            cluster.seed_nodes = nodes[:2]
            start_cluster(cluster, nodes)
        cluster.push_delta(0, 1)
        cluster.push_delta(0, 2)
        cluster.retract_contribution(4, cluster.push_delta(4, 1)["contribution_id"])
        cluster.push_delta(4, 5)
        cluster.wait_for_markers(PRODUCTION_NODES, [1, 2])
        cluster.wait_for_markers(STAGING_NODES, [5])
        cluster.stop_nodes([3])
        cluster.wipe_node(3)
        time.sleep(10)
        new_node = 7 if is_control else 3
        cluster.start_nodes([new_node])
        cluster.wait_until_ready([new_node])
        if not wait_until(lambda: cluster.get_markers(0) != [1, 2], 20):
            return []
        time.sleep(3)
        response = cluster.send_request(0, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(1)))
        return [f"production serves {cluster.get_markers(0)}, expected [1, 2]; a push of delta 1 gives {response.code}"]


run_case(check_case)
