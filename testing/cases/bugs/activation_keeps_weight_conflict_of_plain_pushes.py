"""An activation does not clear the conflict of two concurrent pushes without a slot.

Promise: 21 and slots.md, a concurrent weight gives `conflict` "until its next activation".
Trigger: 6 nodes are split in two, and one team pushes delta 1 without a slot on both sides, with the weights 1 and 0.5.
After the heal, an admin activates it.
Expected: the listing has no conflict.
With the bug: the activation succeeds as a duplicate, and the conflict stays.
Control: both pushes name a slot.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6, region_count=1) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 3, "--wait", "fleet")
        cluster.block_pairs([(a, b) for a in cluster.nodes for b in cluster.nodes if a // 3 != b // 3])
        flags = ["--slot", "math"] if is_control else []
        pushes = [cluster.push_file(node, 1, "--weight", weight, *flags) for node, weight in ((0, "1"), (3, "0.5"))]
        cluster.block_pairs([])
        contribution_id = pushes[0]["contribution_id"]
        path = f"/v1/pools/sum/contributions/{contribution_id}"
        has_conflict = lambda node: cluster.send_request(node, "GET", path).body["conflict"]
        assert wait_until(lambda: all(map(has_conflict, cluster.nodes)), 25), "the pushes have no conflict"
        response = cluster.run_checked([0], "activate", "sum", contribution_id)
        is_cleared = wait_until(lambda: not has_conflict(0), 3)
        return [] if is_cleared else [f"the conflict stays after an activation with duplicate={response['duplicate']}"]


run_case(__doc__, find_faults)
