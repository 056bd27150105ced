"""Promise 54: an inactive contribution keeps its payload, also if a rollback has made it inactive.

Trigger: nodes 3 to 5 get the record of a push without a slot, but not its payload, and are cut off. They roll back to
the earlier version. The other side pushes the same file to a slot and replaces it there, and the partition outlasts
--replaced-retention. With --control, they get the payload first.
Expected: the rollback is refused, or after the heal the contribution is replaced or a node has its payload.
With the bug: it is inactive, and no node has its payload.
"""

from slot_support import *

NEAR_NODES, FAR_NODES = [0, 1, 2], [3, 4, 5]


def find_faults(is_control):
    with SlotCluster(6, region_count=1, node_flags=["--replaced-retention", "2"]) as cluster:
        start_cluster(cluster)
        set_digest = cluster.send_request(3, "GET", "/v1/pools/sum/version").body["set_digest"]
        if not is_control:
            cluster.block_pairs([(near, far) for near in NEAR_NODES for far in FAR_NODES], "meta length > 20000")
        contribution_id = cluster.push_file(0, 2)["contribution_id"]
        path = f"/v1/pools/sum/contributions/{contribution_id}"
        assert wait_until(lambda: cluster.send_request(3, "GET", path).status == 200), "node 3 lacks the record"
        payload_path = "/v1/payloads/" + cluster.send_request(3, "GET", path).body["payload_hash"]
        has_payload = lambda node: cluster.send_request(node, "GET", payload_path).status == 200
        assert wait_until(lambda: has_payload(3) == is_control), f"node 3 must hold the payload: {is_control}"
        cluster.isolate_nodes(FAR_NODES)
        if cluster.send_request(3, "POST", f"/v1/pools/sum/rollback?version={set_digest}", timeout=60).status != 200:
            assert not is_control, "the rollback has failed although its node holds the payload"
            return []
        cluster.push_file(0, 2, "--slot", "math")
        cluster.push_file(0, 5, "--slot", "math")
        assert wait_until(lambda: not any(map(has_payload, NEAR_NODES)), 90), "nodes 0 to 2 have not evicted it"
        cluster.block_pairs([])
        cluster.wait_for_markers([3], [5], 60)
        is_inactive = cluster.send_request(3, "GET", path).body["state"] == "inactive"
        if not is_inactive or wait_until(lambda: any(map(has_payload, cluster.nodes)), 5):
            return []
        return [f"no node has the payload of the inactive contribution {contribution_id}"]


run_case(__doc__, find_faults)
