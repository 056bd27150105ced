"""docs/operations/recover.md, "Every disk is lost": a restored node and 2 empty ones start the fleet.

Trigger: every disk is lost, and the supervisor restarts the 3 nodes with empty directories. The operator stops one, restores the backup
into an empty directory, and starts that node, which gets a new address.
Expected: the nodes become ready and serve the pool, as with release 3e43869e.
With the bug: all 3 stay unready, since they wait for the node id that the emptied directory had.
Control: that node has not started before the restore.
"""

from operations import *

FIRST_NODES, LAST_NODES = [0, 1, 2], [1, 2, 3]


def check_restore(is_control):
    with OperatedCluster(4) as cluster:
        start_cluster(cluster, FIRST_NODES)
        cluster.push_delta(0, 0)
        cluster.wait_for_markers(FIRST_NODES, [0])
        location, data_directory = cluster.directory / "backup", cluster.get_data_directory(0)
        cluster.run_checked([0], "backup", "create", location, "--data-dir", data_directory)
        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes:
            cluster.wipe_node(node)
        cluster.start_nodes([1, 2] if is_control else FIRST_NODES)
        time.sleep(10)
        if not is_control:
            cluster.wait_until_ready(FIRST_NODES)
            cluster.stop_nodes([0])
            cluster.wipe_node(0)
        cluster.run_checked([0], "backup", "restore", location, "--data-dir", cluster.get_data_directory(3))
        cluster.start_nodes([3])
        if wait_until(lambda: all(cluster.get_markers(node) == [0] for node in LAST_NODES), 60, 0.5):
            return []
        return [f"node {node} answers /readyz with: {cluster.get_readiness(node)}" for node in LAST_NODES]


run_case(check_restore)
