"""An unpin removes a pin of the other side of a partition that it has not observed, if a repeated `pin` precedes it.

Promise: versions.md (a pin that changes nothing "also survives a concurrent unpin"), and "until an admin unpins it".
Trigger: a partition splits 6 nodes. On one side, a job repeats `pin`, and the admin unpins. On the other side, the admin
unpins, and then pins again with `--repin`. With `--repeated`, the other side only repeats `pin`.
Expected: the pin is live after the heal, as with release 3e43869e for the repin.
With the bug: both sides have used revision 1 of one team, so the unpin removes the repin and its model.
Control (--control): the first side does not repeat `pin`.
"""

from operations import *


def check_pin(is_control):
    with OperatedCluster(6) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 0)
        cluster.wait_for_markers(cluster.nodes, [0])
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        pin_command = ["pin", "sum", "release", "--version", digest]
        cluster.run_checked([0], *pin_command)
        time.sleep(3)
        cluster.isolate_nodes([0, 2, 4])
        if not is_control:
            cluster.run_checked([0], *pin_command)
        cluster.run_checked([0], "unpin", "sum", "release")
        if "--repeated" in sys.argv:
            cluster.run_checked([1], *pin_command)
        else:
            cluster.run_checked([1], "unpin", "sum", "release")
            cluster.run_checked([1], *pin_command, "--repin")
        cluster.block_pairs([])
        cluster.push_delta(0, 3)
        cluster.push_delta(1, 6)
        cluster.wait_for_markers(cluster.nodes, [0, 3, 6], 60)
        states = [cluster.run_checked([node], "pins", "sum")["pins"][0]["state"] for node in (0, 1)]
        return [f"the acknowledged pin has the states {states} after the heal"] * ("unpinned" in states)


run_case(check_pin)
