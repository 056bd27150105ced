"""O3, D31 and fleet.md: `fleet unite` refuses a stopped fleet whose reachable nodes are no majority, since they may lack retractions.

Trigger: a persistent and an ephemeral member stop, and their site is cut off. The fleet retracts a contribution. 3 empty nodes start at the site, and
accept a write. The ephemeral member returns, and the admin follows the `ForeignFleet` alarm with `fleet unite`.
Expected: the command is refused.
With the bug: the ephemeral node never reports a missing majority, so the union succeeds, and the site serves the retracted contribution.
Control: the persistent member returns instead.
"""

from operations import *

RUNNING_NODES, OLD_NODE, EPHEMERAL_NODE, EMPTY_NODES = [0, 1, 2], 3, 4, [5, 6, 7]


def start_ephemeral_node(cluster):
    cluster.node_flags = ["--ephemeral"]
    cluster.start_nodes([EPHEMERAL_NODE])
    cluster.node_flags = []


def check_union(is_control):
    with OperatedCluster(8, seed_nodes=[0, OLD_NODE, 5]) as cluster:
        start_cluster(cluster, [*RUNNING_NODES, OLD_NODE])
        start_ephemeral_node(cluster)
        contribution_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers([OLD_NODE, EPHEMERAL_NODE], [0])
        time.sleep(7)  # Every node saves its members.
        cluster.stop_nodes([OLD_NODE, EPHEMERAL_NODE])
        cluster.isolate_nodes([OLD_NODE, EPHEMERAL_NODE, *EMPTY_NODES])
        cluster.run_checked([0], "retract", "sum", contribution_id, "--wait", "fleet", "--wait-timeout", "15s")

        cluster.start_nodes(EMPTY_NODES)
        cluster.wait_until_ready(EMPTY_NODES, 90)
        cluster.create_pool(5, "ties")
        if is_control:
            cluster.start_nodes([OLD_NODE])
        else:
            start_ephemeral_node(cluster)
        list_foreign_fleets = lambda: cluster.send_request(5, "GET", "/v1/status").body.get("foreign_fleets")
        fleet_id = wait_until(list_foreign_fleets, 60, 0.5)[0]["fleet_id"]
        _, result = cluster.run_command([5], "fleet", "unite", fleet_id)
        print("fleet unite:", result.get("error", "succeeded"))
        nodes = wait_until(lambda: [node for node in EMPTY_NODES if cluster.get_markers(node) == [0]], 15, 0.5)
        return [f"nodes {nodes} serve the retracted contribution"] * bool(nodes)


run_case(check_union)
