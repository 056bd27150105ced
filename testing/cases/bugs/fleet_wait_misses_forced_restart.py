"""`retract --wait fleet` exits with status 0 while nodes that were forced to start behind a partition serve the delta.

Promise: status 0 after --wait fleet means that no running node serves otherwise.
Trigger: 3 of 7 nodes get SIGTERM, and so announce their shutdown. They are cut off, and restart with
--whole-fleet-start. Control: they restart without that flag, and so serve nothing.
Expected: the command fails, or no ready node serves the contribution. With the bug: status 0, since the other nodes
cannot learn of the restart.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(7, region_count=1) as cluster:
        start_cluster(cluster)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        time.sleep(6)
        stopped_nodes = [4, 5, 6]
        cluster.signal_nodes(stopped_nodes, signal.SIGTERM)
        for node in stopped_nodes:
            cluster.processes.pop(node).wait()
        cluster.isolate_nodes(stopped_nodes)
        cluster.node_flags = [*cluster.node_flags, *([] if is_control else ["--whole-fleet-start"])]
        cluster.start_nodes(stopped_nodes)
        time.sleep(30)
        code, _ = cluster.run_command([0], "retract", "sum", bad_id, "--wait", "fleet", "--wait-timeout", "20s")
        serving_nodes = [node for node in stopped_nodes if cluster.is_ready(node) and cluster.get_markers(node) == [1]]
        return [f"status 0, and nodes {serving_nodes} serve it"] if code is None and serving_nodes else []


run_case(__doc__, find_faults)
