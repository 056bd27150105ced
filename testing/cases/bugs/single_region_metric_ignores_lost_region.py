"""The count behind the alert `WritesInOneRegion` stays 0 after the only other region has lost its disks.

Promise: the alert fires if "the loss of this region would lose writes" (alerts.md).
Trigger: a push is confirmed in both regions of 6 nodes. The nodes of one region are then destroyed.
Expected: `mergemesh_single_region_payloads` is above 0 at a node of the surviving region.
With the bug: it stays 0, since a confirmation is never withdrawn.
Control: the node restarts, so every item is unconfirmed.
"""

import re

from operations import *


def check_metric(is_control):
    with OperatedCluster(6) as cluster:
        start_cluster(cluster)

        def get_payload_count():
            text = cluster.send_request(0, "GET", "/metrics").body.decode()
            return float(re.search(r"^mergemesh_single_region_payloads\S* (\S+)", text, re.MULTILINE)[1])

        cluster.push_delta(0, 0)
        cluster.wait_for_markers(cluster.nodes, [0])
        assert wait_until(lambda: get_payload_count() == 0, 60)
        cluster.kill_nodes([1, 3, 5])
        for node in 1, 3, 5:
            cluster.wipe_node(node)
        if is_control:
            cluster.kill_nodes([0])
            cluster.start_nodes([0])
            cluster.wait_until_ready([0], 60)
        return [] if wait_until(get_payload_count, 45) else ["no payload counts as held by one region"]


run_case(check_metric)
