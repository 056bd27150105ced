"""A follower undoes the retraction that a pull has applied, if the pull's node failed after the download.

Promise: docs/reference/following.md: "A contribution that a write has removed from the output returns only by a later activation,
push or rollback."
Trigger: a plain pull downloads the version without a retracted contribution, and its node fails before the pull has read
the state of that contribution. A follower then starts at a node that is cut off and lacks the retraction.
Expected: the follower keeps the output until a node has the retraction.
With the bug: it writes the version with the retracted contribution.
Control: the node does not fail.
"""

from follower_support import *


def run_test(is_control):
    with Cluster(4, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        pull_output(cluster, 0)
        cluster.isolate_nodes([3])
        cluster.retract_contribution(0, pushed["contribution_id"])
        cluster.wait_for_markers([0], [])
        proxy = TcpProxy(0, on_request=lambda data: is_control or b"/contributions" not in data)
        pull_output(cluster, proxy.url)
        return check_lagging_follower(cluster, 3, [1])


run_script(run_test)
