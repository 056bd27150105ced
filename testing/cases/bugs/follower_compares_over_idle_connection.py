"""Behind a TCP load balancer, a follower compares its cut-off node with itself, and keeps a retracted contribution.

Trigger: the only URL selects a node for each connection, as a Kubernetes Service does. The follower's connections lead to node 0.
That node is cut off from its peers, every new connection leads to node 1, and node 1 acknowledges a retraction.
Expected: the output loses the delta within 60 s.
With the bug: each comparison reuses the idle connection of the previous one, since the pool keeps it for 20 s.
Control: the balancer changes its node before the first comparison has opened that connection.
"""

from follower_support import *


def run_test(is_control):
    with Cluster(4) as cluster, contextlib.ExitStack() as stack:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        proxy = TcpProxy(0)
        follower = start_command(cluster, [proxy.url], "pull", "sum", "--output", get_output_path(cluster), "--follow")
        stack.callback(follower.kill)
        assert wait_until(lambda: read_output_markers(cluster) == [1]), "the first pull did not finish"
        time.sleep(2 if is_control else 13)
        proxy.node = 1
        cluster.isolate_nodes([0])
        run_successfully(cluster, [1], "retract", "sum", pushed["contribution_id"], "--wait")
        if wait_until(lambda: read_output_markers(cluster) == [], 60):
            return []
        follower.terminate()
        return [f"the output keeps the retracted delta; stderr: {follower.communicate()[1]!r}"]


run_script(run_test)
