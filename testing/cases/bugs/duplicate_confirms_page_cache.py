"""A duplicate is acknowledged by replicas that have read their payload back from the page cache, not the disk.

Trigger: one bit of a payload flips on the block devices of nodes 1 and 2, below the page cache. The team pushes the
same file again through node 0, and the acknowledgement names all 3 nodes. Then the disks of nodes 0 and 2 are lost,
node 1 reboots, and 2 empty nodes join it.
Expected: the duplicate repairs the named copies, so the survivor has the payload.
With the bug: the acknowledgement leaves both copies damaged, and the contribution is lost. `--control` flips the
same bit through the file, so that the page cache has it too. The duplicate then repairs it.
"""

from storage_support import *

ELEMENT_COUNTS = {"weight": MIB // 2}
PUSH_PATH = "/v1/pools/lab/contributions"


def flip_device_bit(cluster, node, marker):
    image_path = cluster.get_image_path(node)
    image = image_path.read_bytes()
    assert image.count(marker) == 1, f"the image has the marker {image.count(marker)} times"
    flip_bit(image_path, image.index(marker))


def check_duplicate(is_control):
    with DiskCluster(5) as cluster:
        first_nodes, last_nodes = [0, 1, 2], [1, 3, 4]
        for node in (1, 2):
            cluster.mount_disk(node, "ext4", 64)
        cluster.start_nodes(first_nodes)
        cluster.wait_until_ready(first_nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, ELEMENT_COUNTS, 1)
        )
        delta = create_random_tensors(1, ELEMENT_COUNTS)
        pushed = cluster.send_write(0, "POST", PUSH_PATH, delta)
        cluster.wait_for_set(first_nodes, {pushed["contribution_id"]}, "lab")
        # The scrub's first pass ends within this time, and its next one is at least 6 minutes away.
        time.sleep(4)
        for node in (1, 2):
            if is_control:
                flip_bit(cluster.list_payload_files(node, pushed["payload_hash"])[0], MIB)
            else:
                flip_device_bit(cluster, node, delta[MIB : MIB + 64])
        time.sleep(1)
        duplicate = cluster.send_write(0, "POST", PUSH_PATH, delta)
        assert duplicate["duplicate"] and cluster.get_node_id(1) in duplicate["replicas"]

        cluster.kill_nodes(first_nodes)
        cluster.remount_disks([1])
        # A survivor that was restarted is no majority of the nodes that it remembers.
        cluster.node_flags.append("--whole-fleet-start")
        cluster.start_nodes(last_nodes)
        cluster.wait_until_ready(last_nodes, 90)
        response = cluster.send_request(1, "GET", f"/v1/payloads/{pushed['payload_hash']}")
        served_set = cluster.get_served_set(1, "lab")
        print(
            f"survivor: payload status {response.status}, served set {served_set}, expected {pushed['contribution_id']}"
        )
        return response.body != delta or served_set != {pushed["contribution_id"]}


run_check(check_duplicate)
