"""`rollback --wait` fails with a conflict on a healthy fleet without a concurrent write, although every node serves
the target.

Promise: 49 and 53; docs/reference/versions.md says that the wait returns when the node serves the write, and fails only for a
concurrent one.
Trigger: delta 1 is pushed to slot x (the target version), and then also to slot y. The admin rolls back to the
target.
Expected: exit status 0 once the nodes serve the target's digest.
With the bug: `incomplete`: "conflict: a write to another slot keeps contribution ID live; repeat the command". The
rollback deselects slot y and keeps slot x, and the wait takes every contribution that a rollback deselects for one
that must leave the model.
Control: slot y gets another delta.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--slot", "x", "--wait", "fleet")
        target_digest = cluster.get_digest(0)
        cluster.push_file(0, 3, "--slot", "z", "--wait", "fleet")
        cluster.push_file(0, 4 if is_control else 1, "--slot", "y", "--wait", "fleet")
        code, result = cluster.run_command(
            [0], "rollback", "sum", target_digest, "--wait", "fleet", "--wait-timeout", "30s"
        )
        cluster.wait_for_markers(cluster.nodes, [1])
        assert {cluster.get_digest(node) for node in cluster.nodes} == {target_digest}, "the nodes serve another digest"
        return [f"every node serves the target, but the command failed: {result}"] if code else []


run_case(__doc__, find_faults)
