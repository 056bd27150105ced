"""A command waits 30 s at a silent node if the next three URLs are down too, although a later one answers.

Promise: docs/reference/cli.md: a command "leaves a silent node after about 1 s if another answers".
Trigger: the client lists four nodes of one region, and then a healthy one. The four are paused.
Expected: `status` answers within 10 s.
With the bug: it takes over 30 s.
Control: three nodes are paused.
"""

from client_support import *


def run_test(is_control):
    with Cluster(7) as cluster:
        start_cluster(cluster)
        cluster.signal_nodes(range(3 if is_control else 4), signal.SIGSTOP)
        result = run_command(cluster, cluster.nodes, "status")
        print("status:", describe_result(result))
        assert result.status == 0
        return [] if result.duration < 10 else [f"the failover took {result.duration:.0f} s"]


run_script(run_test)
