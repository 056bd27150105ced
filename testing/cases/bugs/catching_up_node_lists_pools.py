"""A node that has not caught up answers `pool list` from its old or empty disk, if the token is newer than its
process.

Promises: an old disk serves no deleted pool; `catching_up` before the catch-up.
Trigger: node 3 starts with an old disk and cannot reach its peers yet. Meanwhile `old` was purged and `chat`
created. The token is issued after the node's start, as every token is after a change of the cluster key.
Expected: node 3 gives `catching_up`, so the command uses its second URL and lists `chat`.
With the bug: it exits with 0, and lists only the deleted pool. `--control` issues the token before the start.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(4) as cluster:
        cluster.start_with_pool("old")
        cluster.stop_nodes([3])
        cluster.run_checked([0], "pool", "delete", "old", "--purge")
        cluster.run_checked([0], "pool", "create", "chat", "--base", cluster.inputs.base_path, "--strategy", "average")
        cluster.isolate_nodes([3])
        cluster.start_nodes([3])
        assert wait_until(lambda: "caught up" in cluster.get_readiness(3)), "node 3 did not start"
        token = cluster.token if is_control else cluster.create_token("evaluation", "read")
        names = [pool["pool"] for pool in cluster.run_checked([3, 0], "pool", "list", token=token)["pools"]]
        return [] if names == ["chat"] else [f"expected the pools ['chat'], got {names}"]


run_case(check_case)
