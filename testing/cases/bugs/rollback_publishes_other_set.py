"""A node that lacks an earlier payload publishes a rollback at once, as a set that is not the rollback's target.

Promise: a rollback is one version with the earlier digest and bytes.
Trigger: 4 nodes. The link to node 3 has 8 Mbit/s, and it is fetching delta 2 (20 MB) for slot `other`. The pool is
rolled back to a version with delta 2 and with delta 1 in slot `math`, which has delta 4. Control: no rate limit.
Expected: the first version of node 3 that has delta 1 again is the target, [1, 2].
With the bug: node 3 serves [1] for as long as the transfer takes. `--wait` is right: it waits for the target.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, bulk_size=5_000_000, region_count=1) as cluster:
        start_cluster(cluster)
        first_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.push_file(0, 4, "--slot", "math", "--wait", "fleet")
        if not is_control:
            cluster.limit_links([([0, 1, 2], [3])], 8)
        cluster.push_file(0, 2, "--slot", "other", "--wait", "fleet" if is_control else "node")
        target = cluster.run_checked(
            [0], "pull", "sum", "--with", first_id, "--output", cluster.directory / "trial.safetensors"
        )["set_digest"]
        cluster.run_checked([0], "rollback", "sum", target)
        changes = cluster.record_markers([3], 60, lambda markers: markers == [1, 2])
        print("(seconds, node, deltas):", changes)
        return [
            f"node {node} serves {markers} after the rollback to [1, 2]"
            for _, node, markers in changes
            if markers == [1]
        ]


run_case(__doc__, find_faults)
