"""Concurrent pushes of one delta with different weights resolve to one weight, and the listing shows the conflict.

Trigger: on the two sides of a partition, a team pushes the same delta to one slot, with the weights 1 and 4. Both
are acknowledged.
Expected: after the heal, the contribution has one weight and `conflict` is true.
With the bug: one acknowledged weight is dropped, and `conflict` is false on every node.
Control: both pushes have no slot.
"""

from history_support import *


def run_scenario(cluster, is_control):
    cluster.isolate_nodes([0, 1, 2])
    for node, weight in [(0, 1), (3, 4)]:
        contribution_id = push_file(cluster, node, 0, "--weight", weight, *["--slot", "math"] * (not is_control))
    cluster.block_pairs([])
    assert wait_until(
        lambda: (
            len({cluster.send_request(node, "GET", "/v1/status").body["record_root"] for node in cluster.nodes}) == 1
        ),
        60,
    )
    entries = [
        cluster.send_request(node, "GET", f"{POOL_PATH}/contributions/{contribution_id}").body for node in cluster.nodes
    ]
    print("weight and conflict by node:", [(entry["weight"], entry["conflict"]) for entry in entries])
    return int(not all(entry["conflict"] for entry in entries))


run_case(run_scenario, 6)
