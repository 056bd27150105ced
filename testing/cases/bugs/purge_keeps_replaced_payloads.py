"""A purge that spares one write also keeps every replaced payload that it has observed, and a restore publishes one.

Promise: pools.md: a purge frees the files of the writes that it has observed, at once and for good. After a
concurrent push, the pool stays "with that write and the base".
Trigger: a slot has delta 1, which delta 3 has replaced. In a partition, an admin purges the pool in region 0, and a
team pushes delta 4 in region 1. After the heal, the admin gets that push back with `pool restore --allow-missing`.
Expected: no node has the payload of delta 1 after the heal, and the restored model has only delta 4.
With the bug: region 1 keeps the payload for the whole retention period, and all nodes publish the purged delta 1,
which the restore's `missing` does not name.
Control: nothing has replaced delta 1.
"""

from history_support import *


def run_scenario(cluster, is_control):
    push = lambda index: run_command(
        cluster, [0], "push", "sum", write_delta(cluster, index), "--slot", "math", "--wait", "fleet"
    )
    payload_path = f"/v1/payloads/{push(1)['payload_hash']}"
    if not is_control:
        push(3)
    cluster.isolate_nodes([0, 2, 4])
    run_command(cluster, [0], "pool", "delete", "sum", "--purge")
    cluster.push_delta(1, 4)
    cluster.block_pairs([])
    is_listed = lambda node: cluster.send_request(node, "GET", "/v1/pools?deleted=true").body.get("pools")
    assert wait_until(lambda: all(map(is_listed, cluster.nodes)), 60), "the partition did not heal within 60 s"
    list_holders = lambda: [
        node for node in cluster.nodes if cluster.send_request(node, "GET", payload_path).status == 200
    ]
    wait_until(lambda: not list_holders(), 100, 1)
    holders = list_holders()
    print("nodes with the purged payload:", holders)
    print("missing:", run_command(cluster, [1], "pool", "restore", "sum", "--allow-missing")["missing"])
    assert wait_until(lambda: isinstance(cluster.get_markers(0), list), 60), "the pool is not served"
    markers = cluster.get_markers(0)
    print("served deltas:", markers)
    return bool(holders) + (markers != [4])


run_case(run_scenario, 6)
