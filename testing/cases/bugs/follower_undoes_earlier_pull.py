"""A follower that starts after a plain pull brings a retracted contribution back into the output.

Promise: docs/reference/following.md: "A contribution that a write has removed from the output returns only by a later activation,
push or rollback."
Trigger: a service runs `pull`, to have a model before its server starts, and then `pull --follow`. While it was
stopped, a contribution was retracted, so the pull removes that from the output. The follower's node is cut off and
lacks the retraction.
Expected: the follower keeps the output until a node has the retraction.
With the bug: it writes the version with the retracted contribution.
Control: a follower, and not a plain pull, removes the contribution.
"""

from client_support import *


def run_test(is_control):
    with Cluster(4, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        model_path = cluster.directory / "served.safetensors"
        arguments = "pull", "sum", "--output", model_path

        def get_output_markers():
            return sorted(read_markers(model_path.read_bytes())) if model_path.exists() else None

        def run_follower(node, expected, timeout):
            follower = start_command(cluster, [node], *arguments, "--follow")
            has_markers = wait_until(lambda: get_output_markers() == expected, timeout)
            follower.terminate()
            follower.communicate()
            return has_markers

        assert run_follower(0, [1], 30)
        cluster.isolate_nodes([3])
        cluster.retract_contribution(0, pushed["contribution_id"])
        cluster.wait_for_markers([0], [])
        if is_control:
            run_follower(0, [], 30)
        else:
            run_successfully(cluster, [0], *arguments)
        assert get_output_markers() == []
        return ["the retracted contribution has returned to the output"] if run_follower(3, [1], 20) else []


run_script(run_test)
