"""The documented upgrade stops the whole fleet, and its script never ends, if nodes were replaced at new addresses.

Promise: "The old side keeps serving ... The upgraded nodes are not ready until they are the majority", and the
script of "Upgrading" completes (operations.md).
Trigger: each of 5 nodes of the previous release is replaced by a node at a new address, which "Replacing a node"
permits. The operator then runs the upgrade script.
Expected: every node serves the model at the end. The script may stop at its first node while all others serve, if /readyz
names --whole-fleet-start and the upgrade then completes with that flag.
With the bug: the upgraded nodes count the 5 replaced nodes too. The script sees "older wire version" and continues
until it has stopped the last serving node. No node serves or accepts a write from then on, and the script waits
forever.
Control: the nodes are replaced at their addresses.
"""

from operations import *

NODE_COUNT = 5


def check_case(is_control):
    with OperatedCluster(2 * NODE_COUNT, region_count=1, seed_nodes=[0, 1, 5, 6]) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        cluster.client_binary = PREVIOUS_BINARY
        nodes = cluster.nodes[:NODE_COUNT]
        start_cluster(cluster, nodes)
        cluster.push_delta(0, 2)
        for index, old_node in enumerate(list(nodes)):
            cluster.wait_until_nothing_pending(old_node)
            cluster.stop_nodes([old_node])
            cluster.wipe_node(old_node)
            nodes[index] = old_node if is_control else old_node + NODE_COUNT
            cluster.start_nodes([nodes[index]])
            cluster.wait_until_ready([nodes[index]])
        cluster.wait_for_markers(nodes, [2])
        time.sleep(10)
        for node in nodes:
            cluster.stop_nodes([node])
            cluster.binary_by_node[node] = CURRENT_BINARY
            cluster.start_nodes([node])
            is_finished = lambda: (text := cluster.get_readiness(node)) == "ok" or "older wire version" in text
            if not wait_until(is_finished, 60, 1):
                is_old_side_serving = all(cluster.get_markers(other) == [2] for other in nodes[1:])
                if (
                    node != nodes[0]
                    or not is_old_side_serving
                    or "--whole-fleet-start" not in cluster.get_readiness(node)
                ):
                    return [f"the script stops at node {node}: {cluster.get_readiness(node)}"]
                cluster.node_flags = [*cluster.node_flags, "--whole-fleet-start"]
                cluster.stop_nodes([node])
                cluster.start_nodes([node])
                if not wait_until(is_finished, 60, 1):
                    return [f"with the flag, the script stops too: {cluster.get_readiness(node)}"]
            print(
                f"node {node}: {cluster.get_readiness(node)}; served: {[cluster.get_markers(other) for other in nodes]}"
            )
        if wait_until(lambda: all(cluster.get_markers(node) == [2] for node in nodes), 15):
            return []
        return [f"every node is upgraded and none serves: {cluster.get_readiness(nodes[0])}"]


run_case(check_case)
