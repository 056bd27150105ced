"""A team's concurrent write beats an admin's deactivation if the other side has made and undone an equal one.

Promise: 51, "no team's concurrent write keeps tensors live that an admin has deactivated"; slots.md, "If another
admin's concurrent write keeps it live, it has `conflict`".
Trigger: 6 nodes are split in halves. On the first side an admin deactivates and reactivates a contribution. Afterwards
an admin deactivates it on the second side, and then its team changes its weight on the first. The partition heals.
Expected: the contribution is inactive, or at least has `conflict`.
With the bug: it is live on every node with the team's weight, and without `conflict`.
Control: the admin of the first side does nothing.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("research", "write")
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=token)["contribution_id"]
        cluster.isolate_nodes([0, 2, 4])
        if not is_control:
            cluster.run_checked([1], "deactivate", "sum", contribution_id)
            cluster.run_checked([1], "activate", "sum", contribution_id)
        cluster.run_checked([0], "deactivate", "sum", contribution_id)
        cluster.run_checked([1], "activate", "sum", contribution_id, "--weight", "2", token=token)
        cluster.block_pairs([])
        get_root = lambda node: cluster.send_request(node, "GET", "/v1/status").body["record_root"]
        assert wait_until(lambda: len({get_root(node) for node in cluster.nodes}) == 1, 60)
        entry = cluster.send_request(0, "GET", f"/v1/pools/sum/contributions/{contribution_id}").body
        print({key: entry[key] for key in ("state", "conflict", "weight")})
        return ["the contribution is live without conflict"] * (entry["state"] == "live" and not entry["conflict"])


run_case(__doc__, find_faults)
