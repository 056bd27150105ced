"""An unprivileged node whose model does not fit in memory serves after a restart on an ext4 disk that root has filled.

Trigger: a node of MERGEMESH_PREVIOUS_BIN runs as an unprivileged user, as in deploy/mergemesh.service, on ext4 with
its default 5% of blocks reserved for root. A process of root, such as a logger, fills the file system. The node is
ready and serves. It is then upgraded.
Expected: the node migrates its directory, starts and applies a retraction, as it does with free space (--control).
With the bug: the blocks of the model that the start deletes go to root, and `--merge-memory` leaves no room for
a model, so the node serves nothing until root frees space.
"""

import cluster as cluster_module
from storage_support import *

PREVIOUS_BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]


def start_release(cluster, binary):
    """Starts every node with `binary`, and node 0 as the user nobody."""
    wrapper_path, copy_path = cluster.directory / "unprivileged.sh", cluster.directory / f"copy-{Path(binary).name}"
    shutil.copy(binary, copy_path)
    wrapper_path.write_text(f'#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups {copy_path} "$@"\n')
    wrapper_path.chmod(0o755)
    for path, nodes in ((wrapper_path, [0]), (binary, cluster.nodes)):
        cluster_module.BINARY = path
        cluster.start_nodes(nodes)
    cluster_module.BINARY = BINARY


def check_migration(is_control):
    with DiskCluster(4, region_count=1) as cluster:
        directory, image_path = cluster.get_data_directory(0), cluster.get_image_path(0)
        directory.mkdir()
        cluster.mount_points.append(directory)
        for command in (
            ["truncate", "-s", "256M", image_path],
            ["mkfs.ext4", "-q", "-b", "4096", image_path],
            ["mount", "-o", "loop", image_path, directory],
        ):
            subprocess.run(command, check=True, capture_output=True)
        os.chown(directory, 65534, 65534)
        cluster.directory.chmod(0o755)
        os.chown(cluster.key_path, 65534, 65534)
        start_release(cluster, PREVIOUS_BINARY)
        start_cluster(cluster)
        ids = [cluster.push_delta(1, index)["contribution_id"] for index in range(3)]
        cluster.wait_for_markers(cluster.nodes, [0, 1, 2])
        time.sleep(6)
        if not is_control:
            subprocess.run(["dd", "if=/dev/zero", f"of={directory / 'system.log'}", "bs=1M"], capture_output=True)
        assert cluster.is_ready(0)
        cluster.kill_nodes(cluster.nodes)
        cluster.node_flags = [*cluster.node_flags, "--merge-memory=1"]
        start_release(cluster, BINARY)
        cluster.wait_until_ready([1, 2, 3])
        cluster.retract_contribution(1, ids[0])
        is_served = wait_until(lambda: cluster.get_markers(0) == [1, 2], 15)
        print(
            "exit status:",
            cluster.processes[0].poll(),
            "format:",
            (directory / "format").read_text().strip(),
            "reserve exists:",
            (directory / "reserve").exists(),
        )
        print(cluster.read_log(0).splitlines()[-1])
        return not is_served


run_check(check_migration)
