"""An unpin removes a team's acknowledged repin from the other side of a partition, if that team had an earlier pin.

Promise: 13, and versions.md, "An unpin spares an equal pin that another team has made on the other side of a partition."
Trigger: the team alpha pins `baseline`, an admin unpins it, and the team beta repins it. 6 nodes are split in halves.
An admin unpins it on the first side, alpha repins it on the second side, and the partition heals.
Expected: alpha's pin still pulls. With the bug: its name gives `version_not_found`.
Control: the first pin is beta's.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        cluster.push_file(0, 1, "--wait", "fleet")
        set_digest = cluster.run_checked([0], "pin", "sum", "baseline", token=beta if is_control else alpha)[
            "set_digest"
        ]
        repin = ["pin", "sum", "baseline", "--version", set_digest, "--repin"]
        cluster.run_checked([0], "unpin", "sum", "baseline")
        cluster.run_checked([0], *repin, token=beta)
        time.sleep(3)
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(8)
        cluster.run_checked([0], "unpin", "sum", "baseline")
        cluster.run_checked([3], *repin, token=alpha)
        cluster.block_pairs([])
        cluster.push_file(0, 3)
        cluster.wait_for_markers(cluster.nodes, [1, 3], 60)
        time.sleep(5)
        markers = [cluster.get_version_markers(node, "baseline") for node in cluster.nodes]
        return [] if markers == [[1]] * 6 else [f"the pin gives {markers}"]


run_case(__doc__, find_faults)
