"""On a full XFS disk, a node whose served version was pinned stops serving the pool at the second retraction.

Trigger: the served version is pinned, the XFS disk (default options, so with reflinks) of node 0 fills, and small
contributions that change different tensors are retracted one after another.
Expected: node 0 serves each retraction within one merge, as the other nodes do.
With the bug: after the second retraction every merge fails with ENOSPC and /version gives `catching_up`, while
/readyz is 200. `--control` omits the pin. `CHECK_FILE_SYSTEM=ext4` passes with the pin.
"""

from storage_support import *

TENSOR_COUNT, ELEMENT_COUNT = 8, MIB
FILE_SYSTEM = os.environ.get("CHECK_FILE_SYSTEM", "xfs")


def check_retractions(is_control):
    with DiskCluster(4) as cluster:
        cluster.mount_disk(0, FILE_SYSTEM, 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        element_counts = {f"layer{index}": ELEMENT_COUNT for index in range(TENSOR_COUNT)}
        cluster.send_write(
            1, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, element_counts, 1)
        )
        contribution_ids = []
        for index in range(4):
            delta = create_random_tensors(
                index + 1, {f"layer{2 * index + offset}": ELEMENT_COUNT for offset in (0, 1)}, stride=200
            )
            contribution_ids.append(
                cluster.send_write(1, "POST", "/v1/pools/lab/contributions", delta)["contribution_id"]
            )
        cluster.wait_for_set(cluster.nodes, set(contribution_ids), "lab")
        # The first snapshot, after at most 45 s, would delete the spare model file too.
        cluster.kill_nodes([0])
        cluster.start_nodes([0])
        cluster.wait_until_ready([0])
        if not is_control:
            cluster.run_checked([1], "pin", "lab", "release")
        time.sleep(7)
        cluster.fill_disk(0, MIB)
        while contribution_ids:
            cluster.retract_contribution(1, contribution_ids.pop(), "lab")
            cluster.wait_for_set([1], set(contribution_ids), "lab")
            is_served = wait_until(lambda: cluster.get_digest(0, "lab") == cluster.get_digest(1, "lab"), 70, 0.2)
            print(
                f"{len(contribution_ids)} contributions left: expected {cluster.get_digest(1, 'lab')}, got {cluster.get_digest(0, 'lab')}"
            )
            if not is_served:
                print("readyz:", cluster.send_request(0, "GET", "/readyz")[:3])
                print(
                    "reserve size:",
                    (cluster.get_data_directory(0) / "reserve").stat().st_size,
                    "free size:",
                    cluster.get_free_size(0),
                )
                print(*cluster.read_log(0).splitlines()[-4:], sep="\n")
                return True
            time.sleep(2)
        return False


run_check(check_retractions)
