"""docs/operations/recover.md, "Every disk is lost": a restored node and 2 empty ones start the fleet (O20, D72).

Trigger: the restored node and one empty node run. That empty node restarts with SIGTERM, and then the second empty node starts.
Expected: the nodes become ready and serve the pool, as with release 3e43869e.
With the bug: all 3 stay unready, since the restarted node reports itself as a member of a stopped fleet.
Control: no restart.
"""

from procedure_support import *


def check_restore(is_control):
    with BackupCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 0)
        cluster.wait_for_markers(cluster.nodes, [0])
        cluster.create_checked_backup(0)
        cluster.destroy_all_disks()
        cluster.restore_backup(0)
        cluster.start_nodes([0, 1])
        time.sleep(8)  # Node 1 adopts the restored fleet, and waits for a third node.
        if not is_control:
            cluster.stop_nodes([1])
        cluster.start_nodes([1, 2])
        if wait_until(lambda: all(cluster.get_markers(node) == [0] for node in cluster.nodes), 45, 0.5):
            return []
        return [f"node {node} answers /readyz with: {cluster.get_readiness(node)}" for node in cluster.nodes]


run_case(check_restore)
