"""A rollback that e6447fa has acknowledged during an upgrade is published in parts by the upgraded nodes.

Trigger: 4 of 7 nodes joined after a payload was replaced, and are upgraded first. The old side then rolls back to a
version with that payload.
Expected: every node goes from the current set to the target in one version, as after a rollback of the new release
(--control).
With the bug: the upgraded nodes publish a set in between, which the pool has never had.
"""

from recovery_support import *

PREVIOUS_BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]


def check_rollback(is_control):
    with RecoveryCluster(7, region_count=1, seed_nodes=[0, 1, 2, 3]) as cluster:
        old_nodes, new_nodes = [0, 1, 2], [3, 4, 5, 6]
        push = lambda index, slot: cluster.send_write(
            0, "POST", f"/v1/pools/sum/contributions?slot={slot}", encode_tensors(create_delta(index))
        )
        cluster.start_release(old_nodes, PREVIOUS_BINARY)
        cluster.wait_until_ready(old_nodes)
        cluster.create_pool(0, "sum")
        push(2, "first")
        cluster.wait_for_markers(old_nodes, [2])
        target_digest = cluster.get_digest(0)
        push(8, "second")
        push(5, "first")
        cluster.start_release(new_nodes, PREVIOUS_BINARY)
        cluster.wait_for_markers(cluster.nodes, [5, 8])
        current_digest = cluster.get_digest(0)
        cluster.kill_nodes(new_nodes, signal.SIGTERM)
        cluster.start_nodes(new_nodes)
        cluster.wait_until_ready(new_nodes)
        if not is_control:
            cluster.send_write(0, "POST", f"/v1/pools/sum/rollback?version={target_digest}")
        for node in old_nodes:
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
            cluster.wait_until_ready([node])
        if is_control:
            cluster.send_write(0, "POST", f"/v1/pools/sum/rollback?version={target_digest}")
        cluster.wait_for_markers(cluster.nodes, [2])
        partial_count = 0
        for node in new_nodes:
            digests = [
                version["set_digest"]
                for version in cluster.send_request(node, "GET", "/v1/pools/sum/log").body["versions"]
            ]
            later_digests = digests[: digests.index(current_digest)]
            models = [
                cluster.send_request(node, "GET", f"/v1/pools/sum/model?version={digest}").body
                for digest in reversed(later_digests)
            ]
            print(f"node {node} published after [5, 8]:", [sorted(read_markers(model)) for model in models])
            partial_count += later_digests != [target_digest]
        return partial_count > 0


run_check(check_rollback)
