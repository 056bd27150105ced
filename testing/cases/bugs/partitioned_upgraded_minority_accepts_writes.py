"""An upgraded minority that is cut off becomes ready and acknowledges a push, which the way back deletes.

Promise: "The upgraded nodes are not ready until they are the majority" (operations.md), "An upgraded minority
accepts no write" (CHANGELOG.md), and an acknowledged write is never lost.
Trigger: 3 of 7 nodes are upgraded, and wait. They are cut off, and are restarted with SIGTERM, as after a change of
their flags. A client pushes through one. After the heal, the operator takes them back as operations.md permits.
With `--partition-first`, they are not restarted, but are cut off 25 s before their upgrade.
Expected: the upgraded nodes stay unready and refuse the push.
With the bug: they count only themselves, become ready, and acknowledge the push. After the way back no node has it.
Control: the nodes are cut off after their upgrade, and are restarted with SIGKILL.
"""

from operations import *

UPGRADED_NODES = [0, 1, 3]


def restart_node(cluster, node, binary, has_empty_directory=False):
    cluster.stop_nodes([node])
    if has_empty_directory:
        cluster.wipe_node(node)
    cluster.binary_by_node[node] = binary
    cluster.start_nodes([node])


def check_case(is_control):
    with OperatedCluster(7, seed_nodes=[0, 1, 5, 6]) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        cluster.client_binary = PREVIOUS_BINARY
        start_cluster(cluster)
        cluster.push_delta(0, 2)
        time.sleep(6)  # The members are saved every 5 s.
        if "--partition-first" in sys.argv:
            cluster.isolate_nodes(UPGRADED_NODES)
            time.sleep(25)
            for node in UPGRADED_NODES:
                restart_node(cluster, node, CURRENT_BINARY)
        else:
            for node in UPGRADED_NODES:
                cluster.upgrade_node(node)
            cluster.isolate_nodes(UPGRADED_NODES)
            for node in UPGRADED_NODES:
                (cluster.kill_nodes if is_control else cluster.stop_nodes)([node])
                cluster.start_nodes([node])
        wait_until(lambda: all(map(cluster.is_ready, UPGRADED_NODES)), 35)
        print("readiness of the upgraded nodes:", [cluster.get_readiness(node) for node in UPGRADED_NODES])
        response = cluster.send_request(0, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(5)))
        print("push through node 0:", response.status, response.code)
        if response.status >= 400:
            return []
        cluster.block_pairs([])
        for node in UPGRADED_NODES:
            cluster.wait_until_nothing_pending(6)
            restart_node(cluster, node, PREVIOUS_BINARY, has_empty_directory=True)
            cluster.wait_until_ready([node])
        if wait_until(lambda: all(cluster.get_markers(node) == [2, 5] for node in cluster.nodes), 10):
            return []
        return [f"push 5 was acknowledged, and the nodes serve {[cluster.get_markers(node) for node in cluster.nodes]}"]


run_case(check_case)
