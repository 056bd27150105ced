"""After a power loss, a node with a full disk becomes ready and serves a model without a contribution that it had
published.

Promise: a published contribution leaves only by retraction or a write to its slot, also across restarts.
Trigger: 5 nodes; node 4 is on an ext4 loop device. It publishes a push of which it is no replica, and its file
system is at once shut down without a flush, which loses the payload and the end of `history/`. Another file fills
the disk, and the node starts. Control: the files in `history/` are fsynced before the shutdown.
Expected: the node refuses reads until it has the payload, as in the control.
With the bug: after 20 s it is ready, and serves the model without that contribution.
"""

import fcntl

from slot_support import *

FS_IOC_SHUTDOWN, NO_LOG_FLUSH, NODE = 0x8004587D, 2, 4


def sync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def find_faults(is_control):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with SlotCluster(5, bulk_size=1_000_000, region_count=1) as cluster:
        data_directory, image_path = cluster.get_data_directory(NODE), cluster.directory / "disk.img"
        data_directory.mkdir()
        subprocess.run(
            ["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image_path, "256M"], check=True, capture_output=True
        )
        subprocess.run(["mount", "-o", "loop", image_path, data_directory], check=True)
        cluster.mount_points.append(data_directory)
        (data_directory / "lost+found").rmdir()
        start_cluster(cluster)
        node_id, expected = cluster.get_node_id(NODE), []
        for index in range(2, 40, 3):
            subprocess.run(["sync", "-f", data_directory], check=True)
            entry_node = index % NODE
            push = cluster.send_write(
                entry_node,
                "POST",
                f"/v1/pools/sum/contributions?slot=slot-{index}",
                encode_tensors(create_delta(index)),
            )
            expected.append(index)
            cluster.wait_for_markers([NODE], expected)
            if node_id not in push["replicas"]:
                break
            # An entry node keeps its nearest peers as replicas until it has new links.
            cluster.kill_nodes([entry_node])
            cluster.start_nodes([entry_node])
            cluster.wait_until_ready([entry_node])
        time.sleep(0.1)  # The history is written after the publication.
        cluster.signal_nodes([NODE], signal.SIGSTOP)
        if is_control:
            [sync_path(path) for path in (data_directory / "history").rglob("*")]
        descriptor = os.open(data_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        cluster.kill_nodes([NODE])
        subprocess.run(["umount", data_directory], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, data_directory], check=True)
        assert not cluster.list_payload_files(NODE, push["payload_hash"]), "the payload survived the power loss"
        for path in [*(data_directory / "payloads").glob("*.partial"), *(data_directory / "models").iterdir()]:
            os.link(path, data_directory / f"kept-{path.name}")  # Their deletion at the start then frees no space.
        with open(data_directory / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(data_directory).free - (1 << 20))
        cluster.start_nodes([NODE])
        is_incomplete = lambda markers: isinstance(markers, list) and markers != expected
        changes = cluster.record_markers([NODE], 45, is_incomplete)
        print(f"(seconds, node, deltas): {changes}; ready: {cluster.is_ready(NODE)}")
        return [
            f"node {node} serves {markers}, and had published {expected}"
            for _, node, markers in changes
            if is_incomplete(markers)
        ]


run_case(__doc__, find_faults)
