"""A repeated `retract --team` is acknowledged although a named replica has not stored the tombstones.

Trigger: the file system of one of 3 nodes fails with EIO. `retract --team` exits with 3, and is rerun as cli.md
advises.
Expected: the rerun fails until 3 nodes have the tombstones, as a rerun of `retract ID` does (--control).
With the bug: it exits with 0 and names all 3 nodes. If that node is the survivor, the fleet serves the retracted
delta again.
"""

from recovery_support import *


def check_retraction(is_control):
    with RecoveryCluster(3, region_count=1) as cluster:
        cluster.mount_disk(2)
        start_cluster(cluster)
        token, survivor_id = cluster.create_token("alpha", "write"), cluster.get_node_id(2)
        cluster.push_marker(0, 1)
        contribution_id = cluster.push_marker(0, 2, "--slot", "run", token=token)
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        cluster.shut_down_file_system(2)
        target = [contribution_id] if is_control else ["--team", "alpha"]
        for attempt in range(2):
            code, result = cluster.run_command([0], "retract", "sum", *target, "--retry-timeout", "1s")
            print(f"attempt {attempt}: {code} {result}")
            assert attempt or code, "expected a failure of the first attempt"
        if code or survivor_id not in result["replicas"]:
            return False
        cluster.kill_nodes(cluster.nodes)
        cluster.remount_disk(2)
        cluster.wipe_node(0)
        cluster.wipe_node(1)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        served = [cluster.get_markers(node) for node in cluster.nodes]
        print("served after only the named replica 2 survived:", served)
        return any(isinstance(markers, list) and 2 in markers for markers in served)


run_check(check_retraction)
