"""Empty nodes start a fleet from the stale records of an ephemeral node that has never caught up (B8, D31, O9).

Trigger: a persistent member stops, its site is cut off, and the fleet retracts a contribution. The member returns and stays
unready. A new ephemeral node at the site adopts its records. The member stops, the ephemeral node restarts, and 3 empty nodes start.
The member then returns with the payload. Nobody passes `--whole-fleet-start`.
Expected: no node serves the contribution. An ephemeral node "counts toward no catch-up, cold start or handover".
With the bug: the ephemeral node's disk lists no member, so the empty nodes take its records for a new fleet's.
Control (--control): the ephemeral node does not restart.
"""

from operations import *

RUNNING_NODES, OLD_NODE, EPHEMERAL_NODE, EMPTY_NODES = [0, 1, 2], 3, 4, [5, 6, 7]


def start_ephemeral_node(cluster):
    cluster.node_flags = ["--ephemeral"]
    cluster.start_nodes([EPHEMERAL_NODE])
    cluster.node_flags = []


def check_start(is_control):
    with OperatedCluster(8, seed_nodes=[0, OLD_NODE, 5]) as cluster:
        start_cluster(cluster, [*RUNNING_NODES, OLD_NODE])
        contribution_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers([OLD_NODE], [0])
        time.sleep(7)  # Every node saves its members.
        cluster.stop_nodes([OLD_NODE])
        cluster.isolate_nodes([OLD_NODE, EPHEMERAL_NODE, *EMPTY_NODES])
        cluster.retract_contribution(0, contribution_id)
        cluster.start_nodes([OLD_NODE])
        start_ephemeral_node(cluster)
        time.sleep(10)
        cluster.stop_nodes([OLD_NODE])
        if not is_control:
            cluster.kill_nodes([EPHEMERAL_NODE])
            start_ephemeral_node(cluster)
        cluster.start_nodes(EMPTY_NODES)
        wait_until(lambda: all(map(cluster.is_ready, EMPTY_NODES)), 25, 0.5)
        cluster.start_nodes([OLD_NODE])
        nodes = wait_until(lambda: [node for node in EMPTY_NODES if cluster.get_markers(node) == [0]], 20, 0.5)
        print([(cluster.get_readiness(node), cluster.get_markers(node)) for node in EMPTY_NODES])
        return [f"nodes {nodes} serve the retracted contribution"] * bool(nodes)


run_case(check_start)
