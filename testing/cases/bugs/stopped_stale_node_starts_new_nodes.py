"""New nodes that have copied a stale node's records become ready once it stops, and serve a retracted delta.

Promise: a node with an old or empty disk answers nothing before it has caught up. New nodes do not count in a cold
start, and wait for the nodes that have run before (gossip.md, promise 28).
Trigger: 1 of 4 nodes is stopped before a retraction. It starts beside 5 new nodes, and they do not reach the other
3. All 6 wait. The stale node is then killed, and after up to 25 s starts with the same disk.
Expected: all 6 nodes still wait.
With the bug: the new nodes complete their catch-up with the stale node's records, since no node that remembers the
fleet runs. The stale node then catches up with them, and all 6 serve the retracted delta.
Control: the stale node keeps running.
"""

from operations import *

STALE_NODE, NEW_NODES = 0, [4, 5, 6, 7, 8]


def check_case(is_control):
    with OperatedCluster(9, region_count=1, seed_nodes=[0, 1]) as cluster:
        original_nodes, nodes = cluster.nodes[:4], [STALE_NODE, *NEW_NODES]
        start_cluster(cluster, original_nodes)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(original_nodes, [1])
        cluster.stop_nodes([STALE_NODE])
        cluster.retract_contribution(2, contribution_id)
        cluster.isolate_nodes(nodes)
        cluster.start_nodes(nodes)
        assert not wait_until(lambda: any(map(cluster.is_ready, nodes)), 15), "a node is ready before the restart"
        if not is_control:
            cluster.kill_nodes([STALE_NODE])
            wait_until(lambda: all(map(cluster.is_ready, NEW_NODES)), 25)
            cluster.start_nodes([STALE_NODE])
        wait_until(lambda: all(cluster.get_markers(node) == [1] for node in nodes), 15)
        print({node: cluster.get_readiness(node) for node in nodes})
        return [f"node {node} serves the retracted delta" for node in nodes if cluster.get_markers(node) == [1]]


run_case(check_case)
