"""A deactivation after a rollback does not keep the payload, if a second rollback and a replacement are concurrent.

Promise: 54, a node never evicts an inactive payload; slots.md, "Deactivate it to keep it".
Trigger: 9 nodes are split in three, with one contribution in each of 12 slots. The first two sides roll back to the empty
version, and the third replaces every contribution. The first side then deactivates each. The partition heals.
Expected: each deactivated contribution is `inactive`, and keeps its payload.
With the bug: about half are `replaced`, as the ids of the rollbacks' writes decide, and all nodes evict them.
Control: the second side does not roll back.
"""

from slot_support import *

INDEXES = range(0, 36, 3)


def find_faults(is_control):
    with SlotCluster(9, region_count=1, node_flags=["--replaced-retention", "2"]) as cluster:
        start_cluster(cluster)
        empty_digest = cluster.get_digest(0)

        def push_to_slot(node, index, slot):
            path = f"/v1/pools/sum/contributions?slot=run-{slot}"
            return cluster.send_write(node, "POST", path, encode_tensors(create_delta(index)))

        pushes = [push_to_slot(0, index, index) for index in INDEXES]
        paths = [f"/v1/pools/sum/contributions/{push['contribution_id']}" for push in pushes]
        cluster.wait_for_markers(cluster.nodes, list(INDEXES))
        cluster.block_pairs([(a, b) for a in cluster.nodes for b in cluster.nodes if a // 3 != b // 3])
        for node in [0] if is_control else [0, 3]:
            cluster.send_write(node, "POST", f"/v1/pools/sum/rollback?version={empty_digest}&request_id=side-{node}")
        for index in INDEXES:
            push_to_slot(6, index + 100, index)
        for path in paths:
            assert cluster.send_write(0, "POST", f"{path}/deactivate")["state"] == "inactive"
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [index + 100 for index in INDEXES], 60)
        list_states = lambda node: [cluster.send_request(node, "GET", path).body["state"] for path in paths]
        time.sleep(3)
        assert wait_until(lambda: len({tuple(list_states(node)) for node in cluster.nodes}) == 1), "the states differ"
        lost = [push for push, state in zip(pushes, list_states(0), strict=True) if state != "inactive"]
        if not lost:
            return []
        payload_path = f"/v1/payloads/{lost[0]['payload_hash']}"
        has_payload = lambda node: cluster.send_request(node, "HEAD", payload_path).status == 200
        is_evicted = wait_until(lambda: not any(map(has_payload, cluster.nodes)), 10, 0.5)
        return [f"{len(lost)} of 12 deactivated contributions are replaced; evicted on all nodes: {bool(is_evicted)}"]


run_case(__doc__, find_faults)
