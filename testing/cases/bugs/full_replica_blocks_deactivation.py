"""An unpin or a deactivation adds no bytes, so a node without room for the pool should be able to store it.

Trigger: one of 4 nodes has no room for a pool's base and payload, and another is killed. With --control, none is killed.
Expected: an unpin and a deactivation are acknowledged, through the full node and through another.
With the bug: they give `disk_full`.
"""

from storage_support import *

FULL_NODE = 3


def check_removals(is_control):
    with DiskCluster(4) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs", 320)
        start_cluster(cluster)
        cluster.fill_disk(FULL_NODE, MIB)
        base, delta = (create_random_tensors(seed, {"weight": 16 * MIB}) for seed in range(2))
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", base)
        pushed = cluster.send_write(0, "POST", "/v1/pools/lab/contributions", delta)
        cluster.wait_for_set([0, 1, 2], {pushed["contribution_id"]}, "lab")
        cluster.send_write(0, "PUT", "/v1/pools/lab/pins/release")
        assert cluster.list_holders(pushed["payload_hash"]) == [0, 1, 2], "the payload fits"
        if not is_control:
            cluster.kill_nodes([2])
        requests = [("DELETE", "pins/release"), ("POST", f"contributions/{pushed['contribution_id']}/deactivate")]
        codes = [
            cluster.send_request(node, method, f"/v1/pools/lab/{path}").code
            for node in (FULL_NODE, 0)
            for method, path in requests
        ]
        print(codes)
        return any(codes)


run_check(check_removals)
