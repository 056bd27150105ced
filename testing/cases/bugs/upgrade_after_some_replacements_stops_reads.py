"""The documented upgrade stops every serving node without a warning, if just under half of the members are down.

Promise: "The old side keeps serving ... At the midpoint, half of the nodes serve all clients" (operations.md). An
upgrade that has no majority stops at its first node.
Trigger: 4 of 5 nodes of the previous release are replaced by nodes at new addresses. The operator then runs the
upgrade script.
Expected: some node serves the model throughout, or the script stops at its first node.
With the bug: the majority is 5 of 9, so 4 upgraded nodes are not ready, and say "older wire version". The script
stops the last serving node, and no node serves until that one is back and the cold start has ended.
Control: the nodes are replaced at their addresses.
"""

from operations import *

NODE_COUNT, REPLACED_COUNT = 5, 4


def check_case(is_control):
    with OperatedCluster(NODE_COUNT + REPLACED_COUNT, region_count=1, seed_nodes=[0, 4, 5]) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        cluster.client_binary = PREVIOUS_BINARY
        nodes = cluster.nodes[:NODE_COUNT]
        start_cluster(cluster, nodes)
        cluster.push_delta(0, 2)
        for old_node in range(REPLACED_COUNT):
            cluster.wait_until_nothing_pending(old_node)
            cluster.stop_nodes([old_node])
            cluster.wipe_node(old_node)
            nodes[old_node] = old_node if is_control else old_node + NODE_COUNT
            cluster.start_nodes([nodes[old_node]])
            cluster.wait_until_ready([nodes[old_node]])
        cluster.wait_for_markers(nodes, [2])
        time.sleep(10)
        for node in nodes[:-1]:
            try:
                cluster.upgrade_node(node)
            except AssertionError:
                if node == nodes[0] and "--whole-fleet-start" in cluster.get_readiness(node):
                    return []
                raise
        if wait_until(lambda: any(map(cluster.is_ready, nodes[:-1])), 20):
            return []
        print("before the last node:", {node: cluster.get_readiness(node) for node in nodes})
        start_time = get_time()
        cluster.upgrade_node(nodes[-1])
        assert wait_until(lambda: any(map(cluster.is_ready, nodes)), 60), "no node is ready after the upgrade"
        outage_seconds = get_time() - start_time
        return [f"no node is ready for {outage_seconds:.1f} s"]


run_case(check_case)
