"""At a heal, a team's concurrent write makes live again what an admin has deactivated.

Trigger: in a partition, an admin deactivates a contribution on one side, and its team changes its weight on the
other.
Control: the team's write comes after the heal.
Expected: the contribution is inactive on every node after the heal. With the bug: every node serves it, and the
listing only shows `conflict`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("research", "write")
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=token)["contribution_id"]
        reweight = lambda: cluster.run_command([1], "activate", "sum", contribution_id, "--weight", "2", token=token)[0]
        cluster.isolate_nodes([0, 2, 4])
        cluster.run_checked([0], "deactivate", "sum", contribution_id)
        if not is_control:
            assert reweight() is None
        cluster.block_pairs([])
        get_root = lambda node: cluster.send_request(node, "GET", "/v1/status").body["record_root"]
        assert wait_until(lambda: len({get_root(node) for node in cluster.nodes}) == 1, 60)
        if is_control:
            assert reweight() == "forbidden"
        entry = cluster.send_request(0, "GET", f"/v1/pools/sum/contributions/{contribution_id}").body
        print("state:", entry["state"], "conflict:", entry["conflict"])
        return ["the contribution is live again"] if entry["state"] == "live" else []


run_case(__doc__, find_faults)
