"""`retract --wait fleet` exits with status 0 while a backup that was forced to start behind a partition serves the delta.

Promise: status 0 after --wait fleet means that no running node serves otherwise.
Trigger: a backup of one of 4 nodes and 2 empty nodes start at new addresses, cut off and with --whole-fleet-start, as
for a recovery from one survivor. All 4 members answer the wait. Control: the 3 start without that flag.
Expected: the command fails, or no ready node serves the contribution. With the bug: status 0.
"""

import shutil

from slot_support import *


def find_faults(is_control):
    with SlotCluster(7, region_count=1, seed_nodes=[0, 4]) as cluster:
        members, restored_nodes = [0, 1, 2, 3], [4, 5, 6]
        cluster.isolate_nodes(restored_nodes)
        start_cluster(cluster, members)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        time.sleep(6)
        cluster.kill_nodes([3])
        shutil.copytree(cluster.get_data_directory(3), cluster.get_data_directory(4), dirs_exist_ok=True)
        cluster.start_nodes([3])
        cluster.wait_until_ready(members)
        cluster.node_flags = [*cluster.node_flags, *([] if is_control else ["--whole-fleet-start"])]
        cluster.start_nodes(restored_nodes)
        wait_until(lambda: all(map(cluster.is_ready, restored_nodes)), 30)
        code, _ = cluster.run_command([0], "retract", "sum", bad_id, "--wait", "fleet", "--wait-timeout", "20s")
        serving_nodes = [node for node in restored_nodes if cluster.is_ready(node) and cluster.get_markers(node) == [1]]
        return [f"status 0, and nodes {serving_nodes} serve it"] if code is None and serving_nodes else []


run_case(__doc__, find_faults)
