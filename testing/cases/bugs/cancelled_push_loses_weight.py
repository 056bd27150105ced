"""The replacement of a plain push that an admin's deactivation has cancelled does not inherit its weight.

Promise: U5, "a replacement inherits the weight".
Trigger: in a partition, an admin deactivates the tensors of one team, and a second team pushes them with weight 0.25
and no slot on the other side. After the heal the second team pushes other tensors with `--replaces`.
Expected: the successor has weight 0.25. With the bug: it has weight 1.
Control: no partition; the deactivation follows the second team's push.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        first_token, second_token = (cluster.create_token(team, "write") for team in ("first", "second"))
        contribution_id = cluster.push_file(0, 1, "--weight", "0.25", "--wait", "fleet", token=first_token)[
            "contribution_id"
        ]
        cluster.isolate_nodes([] if is_control else [0, 2, 4])
        cluster.push_file(1, 1, "--weight", "0.25", token=second_token)
        cluster.run_checked([0], "deactivate", "sum", contribution_id)
        cluster.block_pairs([])
        get_root = lambda node: cluster.send_request(node, "GET", "/v1/status").body["record_root"]
        assert wait_until(lambda: len({get_root(node) for node in cluster.nodes}) == 1, 60)
        weight = cluster.push_file(1, 4, "--replaces", contribution_id, token=second_token)["weight"]
        return [] if weight == 0.25 else [f"the successor has weight {weight}; expected 0.25"]


run_case(__doc__, find_faults)
