"""A follower of `latest` brings back a retracted contribution that a channel's follower has removed from the output.

Promise: docs/reference/following.md: "A contribution that a write has removed from the output returns only by a later activation,
push or rollback."
Trigger: an output follows a channel, which moves past a retraction. The output then follows `latest` at a node that is
cut off and lacks the retraction.
Expected: the follower keeps the output until a node has the retraction.
With the bug: it writes the version with the retracted contribution.
Control: the first follower follows `latest` too.
"""

from follower_support import *


def run_test(is_control):
    with Cluster(4, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        run_successfully(cluster, [0], "promote", "sum", "production")
        version = "latest" if is_control else "production"
        assert run_follower(cluster, 0, [1], "--version", version)
        cluster.isolate_nodes([3])
        cluster.retract_contribution(0, pushed["contribution_id"])
        cluster.wait_for_markers([0], [])
        run_successfully(cluster, [0], "promote", "sum", "production")
        assert run_follower(cluster, 0, [], "--version", version)
        return check_lagging_follower(cluster, 3, [1])


run_script(run_test)
