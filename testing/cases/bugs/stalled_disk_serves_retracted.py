"""A node whose disk stalls stays ready, and serves a retracted contribution for as long as the stall lasts.

"A node that cannot store records or models is not ready, stops serving a pool whose retraction it cannot store."
Trigger: the file system of node 0 is frozen with `fsfreeze`, so that its writes block instead of failing. A
retraction is acknowledged by the other 3 nodes, and reaches node 0.
Expected: within 2 s (here 75 s are allowed), node 0 stops serving the pool or gives 503 at /readyz.
With the bug: /readyz stays 200, /model has the retracted contribution, and the node reports no lag. `--control`
shuts the file system down instead, so that the writes fail. The node then stops serving the pool.
"""

from storage_support import *

TIMEOUT = 75


def check_stall(is_control):
    with DiskCluster(4) as cluster:
        cluster.mount_disk(0, "ext4", 64)
        directory = cluster.get_data_directory(0)
        start_cluster(cluster)
        contribution_ids = [cluster.push_delta(1, index)["contribution_id"] for index in (1, 2)]
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        time.sleep(6)
        subprocess.run(
            ["xfs_io", "-x", "-c", "shutdown", directory] if is_control else ["fsfreeze", "--freeze", directory],
            check=True,
        )
        try:
            cluster.retract_contribution(1, contribution_ids[1])
            start_time = get_time()
            cluster.wait_for_markers([1, 2, 3], [1])
            is_handled = wait_until(lambda: not cluster.is_ready(0) or cluster.get_markers(0) != [1, 2], TIMEOUT, 0.5)
            print(
                f"after {get_time() - start_time:.0f} s: node 0 is ready: {cluster.is_ready(0)}, and serves {cluster.get_markers(0)}; delta 2 is retracted"
            )
            metrics = cluster.send_request(0, "GET", "/metrics").body or b""
            print(
                *[
                    line
                    for line in metrics.decode().splitlines()
                    if line.startswith(("mergemesh_ready", "mergemesh_publish_lag"))
                ],
                sep="\n",
            )
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", directory], capture_output=True)
        if not is_control:
            cluster.wait_for_markers([0], [1])
        return not is_handled


run_check(check_stall)
