"""An upgraded minority that was cut off for some seconds accepts writes for good, and the documented downgrade deletes
them.

Promises: while the old side is the majority, a node downgrades by starting on an empty directory; upgraded nodes do
not serve until they are the majority, and no write is lost.
Trigger: 3 of 7 nodes are upgraded from MERGEMESH_PREVIOUS_BIN with the documented script, and are then cut off from
the other 4 for 20 s. After the heal, a client whose URL list starts with an upgraded node pushes one delta and
retracts another. The operator checks that the old side is the majority and has no pending payloads, and downgrades
the 3 nodes.
Expected: the upgraded nodes, whose /readyz says "older wire version", refuse both writes, so the client uses the
old side.
With the bug: they acknowledge both. After the downgrade the push is gone, and the retracted contribution is served.
`--control` leaves out the partition.
"""

from operations import *

UPGRADED_NODES, OLD_NODES = [0, 1, 2], [3, 4, 5, 6]


def check_case(is_control):
    with OperatedCluster(7) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        cluster.client_binary = PREVIOUS_BINARY
        cluster.start_with_pool()
        retracted_id = cluster.push_input([0], 0, "checkpoint", "--wait", "fleet")["contribution_id"]
        node_by_id = {cluster.get_node_id(node): node for node in cluster.nodes}
        for node in UPGRADED_NODES:
            cluster.upgrade_node(node)
        if not is_control:
            cluster.isolate_nodes(UPGRADED_NODES)
            time.sleep(20)
            cluster.block_pairs([])
        is_outnumbered = lambda: all("older wire version" in cluster.get_readiness(node) for node in UPGRADED_NODES)
        assert wait_until(is_outnumbered, 60), [cluster.get_readiness(node) for node in UPGRADED_NODES]
        time.sleep(5)
        print("/readyz of node 0:", cluster.get_readiness(0))
        pushed = cluster.push_input([0, 3], 1, "checkpoint")
        retracted = cluster.run_checked([0, 3], "retract", "chat", retracted_id)
        print(
            "replicas of the push and of the retraction:",
            [sorted(map(node_by_id.get, write["replicas"])) for write in (pushed, retracted)],
        )

        for node in UPGRADED_NODES:
            cluster.wait_until_ready(OLD_NODES)
            cluster.wait_until_nothing_pending(3)
            cluster.stop_nodes([node])
            cluster.wipe_node(node)
            cluster.binary_by_node[node] = PREVIOUS_BINARY
            cluster.start_nodes([node])
            cluster.wait_until_ready([node])
        expected = {pushed["contribution_id"]}
        wait_until(lambda: all(cluster.get_served_set(node) == expected for node in cluster.nodes), 15)
        served_sets, violations = [cluster.get_served_set(node) for node in cluster.nodes], []
        if not all(pushed["contribution_id"] in served for served in served_sets):
            violations.append(
                f"the acknowledged push is listed by {sum(pushed['contribution_id'] in cluster.list_contributions(node) for node in cluster.nodes)} of 7 nodes"
            )
        if serving_count := sum(retracted_id in served for served in served_sets):
            violations.append(f"the retracted contribution is served by {serving_count} of 7 nodes")
        return violations


run_case(check_case)
