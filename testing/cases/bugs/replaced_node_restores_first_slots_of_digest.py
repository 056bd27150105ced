"""A rollback through a replaced node restores the first slots that a digest has had, not the last ones.

Promise: "A digest restores the last [slots] with which the answering node, or else a peer, published it", and a model
never has two checkpoints of one slot (slots.md, D29).
Trigger: checkpoint 1 is pushed without a slot, deactivated, and pushed to the slot `run`. Checkpoint 2 replaces it.
One node is replaced as fleet.md describes. Through it, the pool is rolled back to the digest of checkpoint 1, and
checkpoint 3 is pushed to `run`.
Expected: the model has only checkpoint 3.
With the bug: checkpoint 1 is back in its unnamed slot, so every node serves checkpoints 1 and 3.
Control: the node is restarted with its data directory.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(4) as cluster:
        start_cluster(cluster)

        def push_checkpoint(index, *flags):
            path = cluster.directory / f"delta-{index}.safetensors"
            path.write_bytes(encode_tensors(create_delta(index)))
            return cluster.run_checked([0], "push", "sum", path, *flags, "--wait", "fleet")["contribution_id"]

        first_id = push_checkpoint(1)
        cluster.run_checked([0], "deactivate", "sum", first_id, "--wait", "fleet")
        push_checkpoint(1, "--slot", "run")
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        push_checkpoint(2, "--slot", "run")
        cluster.wait_for_markers(cluster.nodes, [2])
        if is_control:
            cluster.stop_nodes([0])
            cluster.start_nodes([0])
            cluster.wait_until_ready([0])
        else:
            cluster.replace_node(0)
        cluster.run_checked([0], "rollback", "sum", digest, "--wait", "fleet")
        entry = cluster.send_request(0, "GET", f"/v1/pools/sum/contributions/{first_id}").body
        print("slot after the rollback:", entry["slot"])
        push_checkpoint(3, "--slot", "run")
        markers = [cluster.get_markers(node) for node in cluster.nodes]
        return [] if markers == [[3]] * 4 else [f"expected checkpoint [3] on every node, got {markers}"]


run_case(check_case)
