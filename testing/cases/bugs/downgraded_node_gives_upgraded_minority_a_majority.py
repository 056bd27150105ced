"""After a node has gone back to the previous release, an upgraded minority acknowledges a push, which the way back
deletes.

Promise: an acknowledged write is never lost, and "An upgraded minority accepts no write" (CHANGELOG.md). "While the
old side is the majority and has no pending payloads, a node goes back by starting the old release on an empty
directory".
Trigger: 3 of 7 nodes are upgraded, and 1 of them stops. A fourth is upgraded, and the stopped one goes back, so the
old side has 4 of 7. The upgraded nodes are cut off for up to 40 s, and a client pushes through one. After the heal,
the operator takes them back too.
Expected: the upgraded nodes stay unready and refuse the push.
With the bug: they still count the downgraded node's former id as running. They become ready and acknowledge the
push, and after the way back no node has it.
Control: that node is never upgraded, so the same 3 nodes run the new release in the same partition.
"""

from operations import *

UPGRADED_NODES, OLD_NODES = [0, 1, 3], [2, 4, 5, 6]


def downgrade_node(cluster, node):
    cluster.wait_until_nothing_pending(6)
    cluster.stop_nodes([node])
    cluster.wipe_node(node)
    time.sleep(2)
    cluster.binary_by_node[node] = PREVIOUS_BINARY
    cluster.start_nodes([node])
    cluster.wait_until_ready([node])


def check_case(is_control):
    with OperatedCluster(7, seed_nodes=[0, 1, 5, 6]) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        cluster.client_binary = PREVIOUS_BINARY
        start_cluster(cluster)
        cluster.push_delta(0, 2)
        time.sleep(6)  # The members are saved every 5 s.
        cluster.upgrade_node(0)
        cluster.upgrade_node(1)
        if not is_control:
            cluster.upgrade_node(2)
            time.sleep(5)
            cluster.stop_nodes([2])
            time.sleep(5)
        cluster.upgrade_node(3)
        time.sleep(5)
        if not is_control:
            downgrade_node(cluster, 2)
        cluster.isolate_nodes(UPGRADED_NODES)
        wait_until(lambda: all(map(cluster.is_ready, UPGRADED_NODES)), 40)
        print("readiness of the upgraded nodes:", [cluster.get_readiness(node) for node in UPGRADED_NODES])
        response = cluster.send_request(0, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(5)))
        print("push through node 0:", response.status, response.code)
        cluster.block_pairs([])
        assert all(map(cluster.is_ready, OLD_NODES)), "the old side is not a ready majority"
        for node in UPGRADED_NODES:
            downgrade_node(cluster, node)
        has_push = lambda: all(cluster.get_markers(node) == [2, 5] for node in cluster.nodes)
        if response.status >= 400 or wait_until(has_push, 10):
            return []
        return [f"push 5 was acknowledged, and the nodes serve {[cluster.get_markers(node) for node in cluster.nodes]}"]


run_case(check_case)
