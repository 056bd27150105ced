"""During an upgrade, `--wait fleet` succeeds for a write that has lost on the side of the previous release.

Promise: docs/reference/versions.md: a write that loses against a concurrent one fails the wait.
Trigger: 3 of 6 nodes run MERGEMESH_PREVIOUS_BIN, and are cut off. The upgraded side pushes to a slot with `--wait fleet`, and
then once more. The other side pushes to that slot three times, and the partition heals.
Expected: the wait fails. Before the partition, every kind of wait succeeds through a node of either release.
With the bug: it exits with 0, since each node has a write that has observed the push.
Control: the other side does not push, and the wait succeeds.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *

WAIT_FLAGS = ["--wait", "fleet", "--wait-timeout", "90s"]


def push_file(cluster, node, index, *flags):
    path = cluster.directory / f"delta-{index}.safetensors"
    path.write_bytes(encode_tensors(create_delta(index)))
    return cluster.run_command([node], "push", "sum", path, *flags)


def run_each_wait(cluster, node):
    """Returns the results of the commands that fail."""
    index, name = 30 * (node + 1), f"version-{node}"
    flags = [[], ["--slot", name], ["--slot", name, "--stage"]]
    results = [push_file(cluster, node, index + 3 * offset, *flags[offset], *WAIT_FLAGS) for offset in range(3)]
    ids = [result.get("contribution_id") for _, result in results]
    cluster.run_checked([node], "promote", "sum", name)
    for arguments in [
        ["activate", "sum", ids[2]],
        ["activate", "sum", ids[2]],
        ["deactivate", "sum", ids[0]],
        ["rollback", "sum", name],
        ["retract", "sum", ids[1], "--update-channels"],
    ]:
        results.append(cluster.run_command([node], *arguments, *WAIT_FLAGS))
    return [result for code, result in results if code]


def check_waits(is_control):
    assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
    with OperatedCluster(6) as cluster, ThreadPoolExecutor() as executor:
        cluster.binary_by_node = dict.fromkeys([3, 4, 5], PREVIOUS_BINARY)
        start_cluster(cluster)
        violations = [f"a wait at node {node} failed: {it}" for node in (0, 3) for it in run_each_wait(cluster, node)]
        cluster.isolate_nodes([0, 1, 2])
        wait = executor.submit(push_file, cluster, 0, 0, "--slot", "run", *WAIT_FLAGS)
        assert wait_until(lambda: 0 in cluster.get_markers(0), 60), "node 0 does not serve the push"
        for node, index in [(0, 3)] + [(3, 6), (3, 9), (3, 12)] * (not is_control):
            code, result = push_file(cluster, node, index, "--slot", "run")
            assert not code, result
        cluster.block_pairs([])
        code, result = wait.result()
        print(result)
        return violations + [f"the wait gave {result}"] * (bool(code) == is_control)


run_case(check_waits)
