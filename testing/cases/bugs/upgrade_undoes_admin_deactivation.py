"""A team's write on the old side of a rolling upgrade undoes an admin's acknowledged deactivation.

Promise: slots.md, "An admin's deactivation cancels every concurrent push or activation of the same tensors by a team".
Trigger: 4 of 7 nodes are upgraded. An admin deactivates a contribution at an upgraded node. Its team then changes
its weight at a node of MERGEMESH_PREVIOUS_BIN (release 1060378). The other 3 nodes are upgraded.
Expected: no node serves the contribution. With the bug: every node serves it.
Control: all nodes run this release, and a partition separates the same two sides.
"""

from operations import *

FIRST_SIDE, SECOND_SIDE = [0, 1, 2, 3], [4, 5, 6]


def check_case(is_control):
    with OperatedCluster(7, region_count=1, width=8) as cluster:
        assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
        if not is_control:
            cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        start_cluster(cluster)
        token, path = cluster.create_token("research", "write"), "/v1/pools/sum/contributions"
        body = encode_tensors(create_delta(1))
        contribution_id = cluster.send_write(0, "POST", f"{path}?slot=math", body, token)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        time.sleep(6)  # Every node saves its members.
        if is_control:
            cluster.isolate_nodes(FIRST_SIDE)
        else:
            for node in FIRST_SIDE:
                cluster.upgrade_node(node)
        cluster.wait_until_ready(FIRST_SIDE)
        cluster.send_write(0, "POST", f"{path}/{contribution_id}/deactivate")
        cluster.wait_for_markers(FIRST_SIDE, [])
        cluster.send_write(4, "POST", f"{path}/{contribution_id}/activate?weight=2", token=token)
        if is_control:
            cluster.block_pairs([])
        else:
            for node in SECOND_SIDE:
                cluster.upgrade_node(node)
        cluster.wait_until_ready(cluster.nodes)
        get_root = lambda node: cluster.send_request(node, "GET", "/v1/status").body["record_root"]
        assert wait_until(lambda: len(set(map(get_root, cluster.nodes))) == 1, 60), "record roots differ after 60 s"
        time.sleep(3)
        entry = cluster.send_request(0, "GET", f"{path}/{contribution_id}").body
        print("state:", entry["state"], "conflict:", entry["conflict"])
        serving_nodes = [node for node in cluster.nodes if cluster.get_markers(node) == [1]]
        return [f"nodes {serving_nodes} serve the deactivated contribution"] if serving_nodes else []


run_case(check_case)
