"""An unpin removes a pin that the other side of a partition has acknowledged, and that it has not observed.

Promise: an acknowledged pin is as durable as a push, and concurrent pins of one name all keep their bytes. A pinned
version stays available after its contributions are retracted.
Trigger: 6 nodes are split in halves. On the first side, an admin pins `latest` as `baseline` and unpins it again.
Afterwards, on the second side, a team pins `latest` as `baseline`. The partition heals, and a delta is retracted.
Expected: the team's pin still pulls, since no unpin has observed it or was sent after it.
With the bug: the pin is listed as `unpinned`, without a conflict. Its name gives `version_not_found`, its digest
gives `version_gone`, and no node has the model.
Control: the first side pins and unpins another name.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        name = "other" if is_control else "baseline"
        cluster.run_checked([0], "pin", "sum", name)
        cluster.run_checked([0], "unpin", "sum", name)
        pin = cluster.run_checked([3], "pin", "sum", "baseline", token=cluster.create_token("alpha", "write"))
        assert not pin["duplicate"], f"the second side had the pin already: {pin}"
        cluster.block_pairs([])
        cluster.push_file(0, 3)
        cluster.wait_for_markers(cluster.nodes, [1, 3], 60)
        cluster.retract_contribution(0, contribution_id)
        cluster.wait_for_markers(cluster.nodes, [3])
        time.sleep(5)
        print(cluster.run_checked([3], "pins", "sum"))
        results = {
            version: [cluster.get_version_markers(node, version) for node in cluster.nodes]
            for version in ("baseline", pin["set_digest"])
        }
        return [f"{version} gives {found}" for version, found in results.items() if found != [[1]] * 6]


run_case(__doc__, find_faults)
