"""An unprivileged node whose model does not fit in memory serves nothing after SIGTERM and a start on a full ext4
disk.

Promise: a full node still serves, also retractions. A start on a full ext4 disk overwrites each pool's previous
model.
Trigger: as in full_ext4_refuses_model_beyond_memory, but node 0 is stopped with SIGTERM, as `systemctl restart` and
the documented upgrade do. It runs as an unprivileged user, on ext4 with 5% reserved blocks that root has filled.
Expected: the node serves its pool again, and applies a retraction.
With the bug: the shutdown deletes the model files, and their blocks go to root. The start has no file to reuse, so
the node answers `catching_up` until root frees space.
Control: node 0 is stopped with SIGKILL.
"""

import cluster as cluster_module
from storage_support import *


def start_unprivileged_node(cluster):
    """Starts node 0 as the user nobody."""
    wrapper_path, copy_path = cluster.directory / "unprivileged.sh", cluster.directory / "mergemesh"
    if not copy_path.exists():
        shutil.copy(BINARY, copy_path)
        wrapper_path.write_text(
            f'#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups {copy_path} "$@"\n'
        )
        wrapper_path.chmod(0o755)
    cluster_module.BINARY = wrapper_path
    cluster.start_nodes([0])
    cluster_module.BINARY = BINARY


def check_restart(is_control):
    with DiskCluster(4, region_count=1, node_flags=["--merge-memory=1"]) as cluster:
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
        start_unprivileged_node(cluster)
        start_cluster(cluster)
        ids = [cluster.push_delta(1, index)["contribution_id"] for index in range(3)]
        cluster.wait_for_markers(cluster.nodes, [0, 1, 2])
        time.sleep(6)
        subprocess.run(["dd", "if=/dev/zero", f"of={directory / 'system.log'}", "bs=1M"], capture_output=True)
        assert cluster.is_ready(0)
        cluster.signal_nodes([0], signal.SIGKILL if is_control else signal.SIGTERM)
        cluster.processes.pop(0).wait()
        print(f"model files after the stop: {len(list((directory / 'models').iterdir()))}")
        start_unprivileged_node(cluster)
        cluster.retract_contribution(1, ids[0])
        is_served = wait_until(lambda: cluster.get_markers(0) == [1, 2], 30)
        print(f"pool sum: {cluster.get_markers(0)}; /readyz: {cluster.send_request(0, 'GET', '/readyz').body}")
        return not is_served


run_check(check_restart)
