"""`rollback --wait fleet` succeeds although an earlier push across a partition has changed a slot that it left unchanged.

Promise: after a rollback, `latest` has the version's digest again (slots.md), and a write that has lost fails its wait.
Trigger: 3 of 6 nodes are cut off, and take a push to the slot `unchanged`. The other side then rolls back the slot
`changed` with `--wait fleet`, and the partition heals.
Expected: the wait gives `conflict`.
With the bug: it exits with 0, and no node serves the version.
Control: the push follows the rollback, and the wait succeeds.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *


def check_case(is_control):
    with OperatedCluster(6) as cluster, ThreadPoolExecutor() as executor:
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
        if not is_control:
            push_checkpoint(3, 9, "unchanged")
        flags = ["--wait", "fleet", "--wait-timeout", "90s"]
        wait = executor.submit(cluster.run_command, [0], "rollback", "sum", digest, *flags)
        cluster.wait_for_markers([0], [0, 3])
        if is_control:
            push_checkpoint(3, 9, "unchanged")
        cluster.block_pairs([])
        code, result = wait.result()
        print(code, result)
        is_expected = not code if is_control else "has not observed" in str(result)
        return [] if is_expected else [f"the wait gave {result}"]


run_case(check_case)
