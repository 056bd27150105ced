"""A team's concurrent write keeps a contribution live that a rollback has removed, and nothing has `conflict`.

Promise: 51, "The loser ... is listed as a conflict".
Trigger: 6 nodes are split in halves. On one side an admin rolls back to a version without a contribution, and on the
other its team changes its weight. The partition heals.
Expected: the contribution is inactive, or has `conflict`. With the bug: it is live without `conflict`.
Control: the team does nothing.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("research", "write")
        cluster.push_file(0, 4, "--wait", "fleet")
        digest = cluster.get_digest(0)
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=token)["contribution_id"]
        cluster.isolate_nodes([0, 2, 4])
        cluster.run_checked([0], "rollback", "sum", digest)
        if not is_control:
            cluster.run_checked([1], "activate", "sum", contribution_id, "--weight", "2", token=token)
        cluster.block_pairs([])
        get_root = lambda node: cluster.send_request(node, "GET", "/v1/status").body["record_root"]
        assert wait_until(lambda: len({get_root(node) for node in cluster.nodes}) == 1, 60)
        entry = cluster.send_request(0, "GET", f"/v1/pools/sum/contributions/{contribution_id}").body
        return ["the contribution is live without conflict"] * (entry["state"] == "live" and not entry["conflict"])


run_case(__doc__, find_faults)
