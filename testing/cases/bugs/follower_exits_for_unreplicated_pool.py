"""A follower exits with `pool_not_found` after a failover, although its pool was never deleted.

Promise: patches.md: a follower continues on another URL and retries through outages of any length. It exits only if
the pool is deleted, the token is refused or the output cannot be written.
Trigger: 6 nodes in 2 regions, and a follower with one URL in each. Its pool was created in region 0 during a
partition. Node 0 restarts, and the partition heals afterwards.
Expected: the follower gets the version of a later push.
With the bug: it exits with status 1 and `pool_not_found` from node 1, and the output is never updated again.
Control: the pool is created before the partition.
"""

from client_support import *


def run_test(is_control):
    with Cluster(6) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        if is_control:
            start_cluster(cluster)
        cluster.isolate_nodes([0, 2, 4])
        start_cluster(cluster, [0, 2, 4])
        output = cluster.directory / "served.safetensors"
        follower = start_command(cluster, [0, 1], "pull", "sum", "--follow", "--output", output)
        try:
            assert wait_until(output.exists), "the first pull did not finish"
            # Node 1 marks the other region as down meanwhile.
            time.sleep(25)
            cluster.kill_nodes([0])
            time.sleep(3)
            cluster.start_nodes([0])
            cluster.block_pairs([])
            cluster.wait_until_ready(cluster.nodes, 90)
            cluster.push_delta(2, 1)
            wait_until(lambda: follower.poll() is not None or read_markers(output.read_bytes()), 60)
            if follower.poll() is not None:
                return [f"the follower has exited: {describe_result(finish_command(follower))}"]
            assert read_markers(output.read_bytes()), "the output did not get delta 1"
            return []
        finally:
            follower.kill()
            follower.wait()


run_script(run_test)
