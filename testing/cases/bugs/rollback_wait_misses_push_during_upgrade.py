"""Until the fleet is finalized, `rollback --wait fleet` misses an earlier push to a slot that it has left unchanged.

Promise: after a rollback, `latest` has the version's digest again (slots.md), and a write that has lost fails its wait.
Trigger: node 5 of 6 runs MERGEMESH_PREVIOUS_BIN. 3 nodes are cut off, and take a push to the slot `unchanged`. The other
side then rolls back the slot `changed` with `--wait fleet`, and the partition heals.
Expected: the wait gives `conflict`.
With the bug: it exits with 0, and no node serves the version.
Control: every node runs this release.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *


def check_case(is_control):
    assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
    with OperatedCluster(6) as cluster, ThreadPoolExecutor() as executor:
        cluster.binary_by_node = {} if is_control else {5: PREVIOUS_BINARY}
        start_cluster(cluster)

        def push_checkpoint(node, index, slot, *flags):
            path = cluster.directory / f"delta-{index}.safetensors"
            path.write_bytes(encode_tensors(create_delta(index)))
            cluster.run_checked([node], "push", "sum", path, "--slot", slot, *flags)

        push_checkpoint(0, 0, "unchanged", "--wait", "fleet")
        push_checkpoint(0, 3, "changed", "--wait", "fleet")
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        push_checkpoint(0, 6, "changed", "--wait", "fleet")
        cluster.isolate_nodes([0, 1, 2])
        push_checkpoint(3, 9, "unchanged")
        flags = ["--wait", "fleet", "--wait-timeout", "90s"]
        wait = executor.submit(cluster.run_command, [0], "rollback", "sum", digest, *flags)
        cluster.wait_for_markers([0], [0, 3])
        cluster.block_pairs([])
        code, result = wait.result()
        assert not code or "has not observed" in str(result), result
        cluster.wait_for_markers(cluster.nodes, [3, 9])
        return [] if code else [f"the wait gave {result}"]


run_case(check_case)
