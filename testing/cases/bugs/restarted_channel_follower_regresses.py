"""A restarted follower of a channel replaces its output with an earlier move, which has a retracted contribution.

Promise: patches.md: the output of a follower of a channel never goes back to an earlier move.
Trigger: 6 nodes in 2 regions. `production` has a bad delta. During a partition, region 0 retracts it and promotes
the next version, which the follower pulls from node 0. The follower's machine then reboots with node 0 on it, and
the follower starts first, so it uses its second URL, in region 1.
Expected: the output keeps move 2.
With the bug: the output has move 1 again, with the retracted delta and without a warning, until the partition
heals.
Control: only node 0 stops, and the follower keeps running.
"""

from client_support import *


def run_test(is_control):
    with Cluster(6) as cluster:
        start_cluster(cluster)
        for index in 3, 1:
            pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, index), "--wait", "fleet")
        run_successfully(cluster, [0], "promote", "sum", "production")
        run_successfully(cluster, [1], "pull", "sum", "--version", "production", "--output", cluster.directory / "a")
        output = cluster.directory / "served.safetensors"
        arguments = "pull", "sum", "--follow", "--version", "production", "--output", output
        arguments += "--lockfile", cluster.directory / "served.lock"

        def has_markers(expected):
            return output.exists() and sorted(read_markers(output.read_bytes())) == expected

        follower = start_command(cluster, [0, 1], *arguments)
        try:
            assert wait_until(lambda: has_markers([1, 3])), "the first pull did not finish"
            cluster.isolate_nodes([0, 2, 4])
            run_successfully(cluster, [0], "retract", "sum", pushed["contribution_id"], "--wait")
            run_successfully(cluster, [0], "promote", "sum", "production")
            assert wait_until(lambda: has_markers([3])), "the output did not get move 2"
            cluster.kill_nodes([0])
            if not is_control:
                follower.terminate()
                follower.communicate()
                follower = start_command(cluster, [0, 1], *arguments)
            return ["the output has move 1 again"] * bool(wait_until(lambda: has_markers([1, 3]), 20))
        finally:
            follower.kill()
            follower.communicate()


run_script(run_test)
