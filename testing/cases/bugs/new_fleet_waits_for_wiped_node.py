"""A new fleet never starts if one of its nodes has once started with an earlier fleet's data directory.

Promise: "A node with an empty disk waits for the others, unless all are new" (gossip.md).
Trigger: after a trial with 3 nodes, the operator starts a new fleet of 4 at other addresses, and forgets to wipe
one data directory. No node becomes ready, so the operator stops that node, wipes it, and starts it again.
Expected: all 4 disks are empty, so the fleet starts.
With the bug: every node "waits for the nodes that have run before", and refers to their /readyz. No such node
exists.
Control: the directory is wiped before the first start.
"""

from operations import *

TRIAL_NODES, NODES = [0, 1, 2], [0, 3, 4, 5]


def check_case(is_control):
    with OperatedCluster(6, region_count=1, seed_nodes=[0]) as cluster:
        start_cluster(cluster, TRIAL_NODES)
        cluster.stop_nodes(TRIAL_NODES)
        if is_control:
            cluster.wipe_node(0)
        cluster.start_nodes(NODES)
        time.sleep(5)
        cluster.stop_nodes([0])
        cluster.wipe_node(0)
        cluster.start_nodes([0])
        if wait_until(lambda: all(map(cluster.is_ready, NODES)), 45):
            return []
        return [f"node {node}: {cluster.get_readiness(node)}" for node in NODES]


run_case(check_case)
