"""A restart of two new nodes gives two restored nodes a majority, and all four serve a retracted delta.

Promise: a node with an old or empty disk answers nothing before it has caught up. A cold start needs more than half
of the nodes that the disks list, and new nodes do not count (gossip.md).
Trigger: 2 of 5 nodes are restored from backups that precede a retraction. They start beside 2 new nodes, and do not
reach the other 3. All 4 wait, so the operator restarts the new nodes with SIGTERM, as `systemctl restart` does.
Expected: all 4 nodes still wait.
With the bug: the new nodes have saved the directory at their shutdown, and count 4 of 7. All 4 become ready, and
serve the retracted delta.
Control: the new nodes are restarted with SIGKILL.
"""

from operations import *

RESTORED_NODES, NEW_NODES = [0, 1], [5, 6]


def check_case(is_control):
    with OperatedCluster(7, region_count=1, seed_nodes=[0, 1]) as cluster:
        original_nodes, nodes = cluster.nodes[:5], RESTORED_NODES + NEW_NODES
        start_cluster(cluster, original_nodes)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(original_nodes, [1])
        cluster.stop_nodes(RESTORED_NODES)
        cluster.retract_contribution(2, contribution_id)
        cluster.isolate_nodes(nodes)
        cluster.start_nodes(nodes)
        assert not wait_until(lambda: any(map(cluster.is_ready, nodes)), 15), "a node is ready before the restart"
        for node in NEW_NODES:
            (cluster.kill_nodes if is_control else cluster.stop_nodes)([node])
            cluster.start_nodes([node])
        wait_until(lambda: all(cluster.get_markers(node) == [1] for node in nodes), 30)
        print({node: cluster.get_readiness(node) for node in nodes})
        return [f"node {node} serves the retracted delta" for node in nodes if cluster.get_markers(node) == [1]]


run_case(check_case)
