"""A version whose payload every node has evicted is still served from one node's cache, and can be promoted there.

Promise: any node serves a version by digest; the payloads of a channel are kept, so that a rollback works.
Trigger: 3 nodes with --replaced-retention 3 and --checkpoint-interval 1. A version is pulled from node 0, and its
delta is then replaced and evicted. The version is promoted by its digest through node 0. Control: the version was
never pulled.
Expected: `promote` gives `version_gone`, as in the control and on the other nodes, or the rollback works.
With the bug: node 0 serves the version while nodes 1 and 2 give `version_gone`. `promote` succeeds, and `rollback
production` gives `version_gone`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3, node_flags=["--replaced-retention", "3", "--checkpoint-interval", "1"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.create_pool(0, "sum")
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
        digest = cluster.get_digest(0)
        if not is_control:
            cluster.run_checked(
                [0], "pull", "sum", "--version", digest, "--output", cluster.directory / "model.safetensors"
            )
        cluster.push_file(0, 3, "--slot", "math", "--wait", "fleet")
        has_evicted = lambda node: "evicting a retained" in (cluster.directory / f"node-{node}.log").read_text()
        assert wait_until(lambda: all(map(has_evicted, cluster.nodes)), 60), "the payload was not evicted"
        pull_codes = [
            cluster.run_command(
                [node], "pull", "sum", "--version", digest, "--output", cluster.directory / f"{node}.safetensors"
            )[0]
            for node in (0, 1)
        ]
        promotion_code, _ = cluster.run_command([0], "promote", "sum", "production", "--version", digest)
        print(f"errors of the pulls at nodes 0 and 1: {pull_codes}; error of the promotion: {promotion_code}")
        if promotion_code:
            return []
        code, result = cluster.run_command([0], "rollback", "sum", "production")
        return [f"the promotion was acknowledged, and the rollback gives {result}"] if code else []


run_case(__doc__, find_faults)
