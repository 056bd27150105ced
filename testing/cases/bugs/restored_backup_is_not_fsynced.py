"""A node acknowledges writes on top of restored files that nothing has fsynced.

Trigger: one of 3 nodes is restored with `cp -a` and started. It becomes ready, is a named replica of a duplicate,
and then loses power. The file system is ext4, or XFS with --xfs. A `sync` by another process within those seconds
hides the bug.
Expected: it restores the contribution as the sole survivor, as it does after a `sync` of the copy (--control).
With the bug: `format`, `node-id`, the base and the duplicate's payload have 0 bytes, and the node does not start.
"""

from recovery_support import *


def check_backup(is_control):
    with RecoveryCluster(3, region_count=1, node_flags=["--whole-fleet-start"]) as cluster:
        cluster.mount_disk(2, 320, "xfs" if "--xfs" in sys.argv else "ext4")
        start_cluster(cluster)
        cluster.push_marker(0, 2)
        cluster.wait_for_markers(cluster.nodes, [2])
        cluster.kill_nodes([2], signal.SIGTERM)
        data_directory, backup_directory = cluster.get_data_directory(2), cluster.directory / "backup"
        subprocess.run(["cp", "-a", data_directory, backup_directory], check=True)
        subprocess.run(["find", data_directory, "-mindepth", "1", "-delete"], check=True)
        subprocess.run(["sync", "-f", data_directory], check=True)
        subprocess.run(["cp", "-a", f"{backup_directory}/.", data_directory], check=True)
        if is_control:
            subprocess.run(["sync", "-f", data_directory], check=True)
        cluster.start_nodes([2])
        cluster.wait_until_ready([2])
        result = cluster.push_delta(0, 2)
        assert result["duplicate"] and cluster.get_node_id(2) in result["replicas"], f"unexpected response {result}"
        cluster.shut_down_file_system(2)
        cluster.kill_nodes(cluster.nodes)
        cluster.remount_disk(2)
        print(
            "sizes:",
            {
                path.name[:12]: path.stat().st_size
                for path in [*data_directory.iterdir(), *data_directory.glob("payloads/*")]
                if path.is_file()
            },
        )
        cluster.wipe_node(0)
        cluster.wipe_node(1)
        cluster.start_nodes(cluster.nodes)
        time.sleep(2)
        if cluster.processes[2].poll() is not None:
            print("the survivor does not start:", cluster.read_log(2).splitlines()[-1])
            cluster.record_exit(2, cluster.processes.pop(2).returncode, True)
            shutil.copy(cluster.get_data_directory(0) / "format", data_directory / "format")
            cluster.start_nodes([2])
            time.sleep(15)
            print("served after a manual repair of `format`:", [cluster.get_markers(node) for node in cluster.nodes])
            return True
        is_served = wait_until(lambda: cluster.get_markers(2) == [2], 40)
        print("served:", cluster.get_markers(2))
        return not is_served


run_check(check_backup)
