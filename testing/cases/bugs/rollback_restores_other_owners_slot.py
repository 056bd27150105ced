"""A rollback returns a team's checkpoint to a co-owner's slot, so that the team's next push does not replace it.

Trigger: beta has once had alpha's checkpoint in its own slot, and deactivated it. Alpha pushes a second one, an
admin rolls back, and alpha pushes a third.
Expected: the model has only the third checkpoint, as without beta's push (--control).
With the bug: it has the first and the third, and the first is live in beta's slot.
"""

from recovery_support import *


def check_rollback(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        first_id = cluster.push_marker(0, 1, "--slot", "run", token=alpha)
        if not is_control:
            cluster.push_marker(0, 1, "--slot", "trial", token=beta)
            cluster.run_checked([0], "deactivate", "sum", first_id, token=beta)
        cluster.wait_for_markers(cluster.nodes, [1])
        digest = cluster.get_digest(0)
        cluster.push_marker(0, 4, "--slot", "run", token=alpha)
        cluster.wait_for_markers(cluster.nodes, [4])
        cluster.run_checked([0], "rollback", "sum", digest, "--wait", "fleet")
        cluster.push_marker(0, 7, "--slot", "run", "--wait", "fleet", token=alpha)
        print("served:", cluster.get_markers(0), "first checkpoint:", cluster.list_contributions(0, "sum")[first_id])
        return cluster.get_markers(0) != [7]


run_check(check_rollback)
