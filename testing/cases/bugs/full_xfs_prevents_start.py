"""A node whose XFS disk is full does not start, although it holds 70 MiB of reserved space.

Trigger: the pool's model has 68 MiB, so it is kept in memory and `models/` is empty. The XFS disks of all 3 nodes
fill, and node 0 is restarted with SIGTERM.
Expected: node 0 starts, so a retraction is acknowledged, which is the documented way to free space.
With the bug: every start exits with "cannot open --data-dir ...: No space left on device", and the retraction is
refused. `--control` omits the restart. `CHECK_FILE_SYSTEM=ext4` passes with the restart.
"""

from storage_support import *

ELEMENT_COUNTS = {"weight": 17 * MIB}


def check_restart(is_control):
    with DiskCluster(3) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, os.environ.get("CHECK_FILE_SYSTEM", "xfs"), 400)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, ELEMENT_COUNTS, 1)
        )
        delta = create_random_tensors(1, ELEMENT_COUNTS, stride=100)
        contribution_id = cluster.send_write(0, "POST", "/v1/pools/lab/contributions", delta)["contribution_id"]
        cluster.wait_for_set(cluster.nodes, {contribution_id}, "lab")
        time.sleep(3)
        for node in cluster.nodes:
            cluster.fill_disk(node, int(os.environ.get("CHECK_FREE_SIZE", 0)))
        print(
            f"node 0: {cluster.get_free_size(0)} bytes free, reserve of {(cluster.get_data_directory(0) / 'reserve').stat().st_size} bytes"
        )
        for _ in range(0 if is_control else 3):
            cluster.signal_nodes([0], signal.SIGTERM)
            cluster.processes.pop(0).wait()
            cluster.start_nodes([0])
            if wait_until(
                lambda: cluster.is_ready(0) or cluster.processes[0].poll() is not None, 30
            ) and cluster.is_ready(0):
                break
            print(f"start: exit status {cluster.processes[0].poll()}, {cluster.read_log(0).splitlines()[-1]}")
        response = cluster.send_request(1, "DELETE", f"/v1/pools/lab/contributions/{contribution_id}")
        print(f"retraction: status {response.status} {response.code}, expected 200")
        return response.status != 200


run_check(check_restart)
