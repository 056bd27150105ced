"""A combined block list still prevents `--freeze` if the policy then exceeds one record.

Promise: governance.md, "A longer block list, which concurrent changes can produce, may stay".
Trigger: `--writers` and `--promoters` have 300 names of 64 characters. Each side of a partition blocks 300 others.
Expected: an admin can freeze the pool after the heal.
Control: both sides block the same teams.
"""

from slot_support import *


def find_faults(is_control):
    list_teams = lambda prefix: ",".join(f"{prefix}-{index}".ljust(64, "x") for index in range(300))
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        cluster.run_checked([0], "pool", "policy", "sum", "--writers", list_teams("w"), "--promoters", list_teams("p"))
        cluster.push_file(0, 1, "--wait", "fleet")
        cluster.isolate_nodes([0, 2, 4])
        for node in (0, 1):
            cluster.run_checked(
                [node], "pool", "policy", "sum", "--block", list_teams("b" if is_control else f"b{node}")
            )
        cluster.block_pairs([])
        get_root = lambda node: cluster.send_request(node, "GET", "/v1/status").body["record_root"]
        assert wait_until(lambda: len({get_root(node) for node in cluster.nodes}) == 1, 60)
        code, result = cluster.run_command([0], "pool", "policy", "sum", "--freeze")
        return [f"--freeze gives {result}"] if code else []


run_case(__doc__, find_faults)
