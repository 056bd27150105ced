"""An unpin removes another team's acknowledged pin from the other side of a partition, if the name was pinned before.

Promise: 13, an acknowledged pin is as durable as a push, and stays available after its contributions are retracted;
versions.md, "An unpin spares an equal pin that another team has made on the other side of a partition."
Trigger: the team alpha pins `baseline`. 6 nodes are split in halves. An admin unpins it on the first side. Afterwards
the team beta pins the same digest as `baseline` on the second side. The partition heals, and a delta is retracted.
Expected: beta's pin still pulls.
With the bug: it is `unpinned`, without `conflict`. Its name gives `version_not_found`, and its digest `version_gone`.
Control: alpha pins after the split, so that beta's pin is not a duplicate.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        contribution_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        if not is_control:
            cluster.run_checked([0], "pin", "sum", "baseline", token=alpha)
            assert wait_until(lambda: all(cluster.get_version_markers(it, "baseline") == [1] for it in cluster.nodes))
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        if is_control:
            cluster.run_checked([0], "pin", "sum", "baseline", token=alpha)
        cluster.run_checked([0], "unpin", "sum", "baseline")
        pin = cluster.run_checked([3], "pin", "sum", "baseline", token=beta)
        cluster.block_pairs([])
        cluster.push_file(0, 3)
        cluster.wait_for_markers(cluster.nodes, [1, 3], 60)
        cluster.retract_contribution(0, contribution_id)
        cluster.wait_for_markers(cluster.nodes, [3])
        time.sleep(5)
        results = {
            version: [cluster.get_version_markers(node, version) for node in cluster.nodes]
            for version in ("baseline", pin["set_digest"])
        }
        return [f"{version} gives {found}" for version, found in results.items() if found != [[1]] * 6]


run_case(__doc__, find_faults)
