"""Simultaneous pushes through different nodes exceed a policy's `--max-live` on a connected fleet.

Promise: `--max-live N` "limits each team's live slots" (governance.md).
Trigger: the limit is 1. In each of up to 10 rounds, a new team pushes 5 deltas at once, each through another node.
Expected: one push of each team succeeds.
With the bug: several do, since each node checks only the records that it or a replica has.
Control: the pushes run one at a time.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *

NODE_COUNT = 5


def check_limit(is_control):
    with OperatedCluster(NODE_COUNT) as cluster, ThreadPoolExecutor(1 if is_control else NODE_COUNT) as executor:
        start_cluster(cluster)
        cluster.run_checked([0], "pool", "policy", "sum", "--max-live", "1")
        for round_index in range(10):
            token = cluster.create_token(f"team-{round_index}", "write")
            path, first_index = "/v1/pools/sum/contributions", round_index * NODE_COUNT
            pushes = [
                executor.submit(
                    cluster.send_request, node, "POST", path, encode_tensors(create_delta(first_index + node)), token
                )
                for node in cluster.nodes
            ]
            statuses = [push.result().status for push in pushes]
            assert 201 in statuses, statuses
            if statuses.count(201) > 1:
                return [f"the pushes of one team got the statuses {statuses}"]
        return []


run_case(check_limit)
