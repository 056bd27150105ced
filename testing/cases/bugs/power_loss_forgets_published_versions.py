"""After a power loss of the fleet, a digest that was published and pulled gives `version_not_found`, and event
sequence numbers repeat.

Promise: any node serves a version by digest with its published bytes, so that results can be reproduced.
Trigger: 3 nodes on ext4 loop devices. A version is pulled with a lockfile, two more deltas are pushed, and 8 s
later the file systems are shut down without a flush (FS_IOC_SHUTDOWN), which discards what was not fsynced.
Control: `sync` precedes the shutdown.
Expected: the lockfile still pulls its version, since every payload of it is live and intact.
With the bug: `version_not_found` on every node, and the first version after the start reuses an earlier sequence
number.
"""

import fcntl

from slot_support import *

FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def mount_disk(cluster, node):
    subprocess.run(
        ["mount", "-o", "loop", cluster.directory / f"disk-{node}.img", cluster.get_data_directory(node)], check=True
    )
    cluster.mount_points.append(cluster.get_data_directory(node))


def get_last_sequence(cluster):
    with cluster.open_request(0, "GET", "/v1/pools/sum/events") as response:
        return next(json.loads(line[5:])["sequence"] for line in response if line.startswith(b"data:"))


def find_faults(is_control):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with SlotCluster(3) as cluster:
        for node in cluster.nodes:
            cluster.get_data_directory(node).mkdir()
            subprocess.run(
                ["mkfs.ext4", "-q", "-b", "4096", cluster.directory / f"disk-{node}.img", "128M"],
                check=True,
                capture_output=True,
            )
            mount_disk(cluster, node)
            (cluster.get_data_directory(node) / "lost+found").rmdir()
        start_cluster(cluster)
        cluster.push_file(0, 1, "--wait", "fleet")
        pull_command = ["pull", "sum", "--lockfile", cluster.directory / "sum.lock", "--output"]
        cluster.run_checked([0], *pull_command, cluster.directory / "before.safetensors")
        for index in (2, 3):
            cluster.push_file(0, index, "--wait", "fleet")
        sequence_before = get_last_sequence(cluster)
        time.sleep(8)
        for node in cluster.nodes:
            descriptor = os.open(cluster.get_data_directory(node), os.O_RDONLY)
            if is_control:
                subprocess.run(["sync", "-f", cluster.get_data_directory(node)], check=True)
            cluster.signal_nodes([node], signal.SIGSTOP)
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)
        cluster.kill_nodes(cluster.nodes)
        while cluster.mount_points:
            subprocess.run(["umount", cluster.mount_points.pop()], check=True)
        for node in cluster.nodes:
            mount_disk(cluster, node)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_markers(cluster.nodes, [1, 2, 3], 60)
        sequence_after = get_last_sequence(cluster)
        print(f"sequence of the served version: {sequence_before} before, {sequence_after} after")
        code, result = cluster.run_command([0], *pull_command, cluster.directory / "after.safetensors")
        faults = [f"pull --lockfile: {result}"] if code else []
        return faults + [f"the sequence went back from {sequence_before} to {sequence_after}"] * (
            sequence_after < sequence_before
        )


run_case(__doc__, find_faults)
