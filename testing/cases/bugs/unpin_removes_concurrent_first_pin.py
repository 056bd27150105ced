"""An unpin removes a pin that the same team has made on the other side of a partition, without observing it.

Promise: a pin is available "until an admin unpins it" (versions.md), and an acknowledged write is never lost.
Trigger: a partition splits 6 nodes. One side pins a version and unpins it. The same team then pins it on the other side.
Expected: the pin is live after the heal.
With the bug: both pins have revision 0 of one team, so the unpin removes both, and the model.
Control: another team makes the second pin.
"""

from operations import *


def check_pin(is_control):
    with OperatedCluster(6) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 0)
        cluster.wait_for_markers(cluster.nodes, [0])
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        pin_command = ["pin", "sum", "release", "--version", digest]
        cluster.isolate_nodes([0, 2, 4])
        cluster.run_checked([0], *pin_command)
        cluster.run_checked([0], "unpin", "sum", "release")
        cluster.run_checked([1], *pin_command, token=cluster.create_token("other", "write") if is_control else None)
        cluster.block_pairs([])
        cluster.push_delta(0, 3)
        cluster.push_delta(1, 6)
        cluster.wait_for_markers(cluster.nodes, [0, 3, 6], 60)
        states = [cluster.run_checked([node], "pins", "sum")["pins"][0]["state"] for node in (0, 1)]
        return [f"the acknowledged pin has the states {states} after the heal"] * ("unpinned" in states)


run_case(check_pin)
