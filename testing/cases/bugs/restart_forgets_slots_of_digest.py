"""A rollback through a restarted node restores the slots that a digest had before a change of only its slots.

Promise: a digest's slots are "the last ones with which the answering node, or else a peer, published it" (slots.md).
Trigger: checkpoint 1 is pushed without a slot, and then to the slot `run`, which keeps the digest. One node restarts, and
checkpoint 2 replaces checkpoint 1. Through that node the pool is rolled back to the digest, and checkpoint 3 is pushed to `run`.
Expected: the model has only checkpoint 3.
With the bug: checkpoint 1 is back in its unnamed slot, so every node serves checkpoints 1 and 3.
Control: no node restarts.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(4) as cluster:
        start_cluster(cluster)

        def push_checkpoint(index, *flags):
            path = cluster.directory / f"delta-{index}.safetensors"
            path.write_bytes(encode_tensors(create_delta(index)))
            cluster.run_checked([1], "push", "sum", path, *flags, "--wait", "fleet")

        push_checkpoint(1)
        push_checkpoint(1, "--slot", "run")
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        if not is_control:
            cluster.stop_nodes([0])
        push_checkpoint(2, "--slot", "run")
        if not is_control:
            cluster.start_nodes([0])
            cluster.wait_until_ready([0])
        cluster.run_checked([0], "rollback", "sum", digest, "--wait", "fleet")
        push_checkpoint(3, "--slot", "run")
        markers = [cluster.get_markers(node) for node in cluster.nodes]
        return [] if markers == [[3]] * 4 else [f"expected checkpoint [3] on every node, got {markers}"]


run_case(check_case)
