"""A follower undoes the retraction that a pull has applied at a node that lacks the output's earlier version.

Promise: docs/reference/following.md: "A contribution that a write has removed from the output returns only by a later activation,
push or rollback."
Trigger: one side of a partition publishes a push, and the output gets that version. The other side retracts an earlier
contribution, and a plain pull there removes it from the output. A follower then starts on the first side.
Expected: the follower keeps the output until a node has the retraction.
With the bug: it writes the version with the retracted contribution.
Control: the output has the version that both sides know.
"""

from follower_support import *


def run_test(is_control):
    with Cluster(6, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        cluster.isolate_nodes([3, 4, 5])
        cluster.push_delta(3, 2)
        cluster.wait_for_markers([3], [1, 2])
        pull_output(cluster, 0 if is_control else 3)
        cluster.retract_contribution(0, pushed["contribution_id"])
        cluster.wait_for_markers([0], [])
        pull_output(cluster, 0)
        return check_lagging_follower(cluster, 3, [1, 2])


run_script(run_test)
