"""With two followers of one output, a retracted contribution returns to the output.

Promise: docs/reference/following.md: "A contribution that a write has removed from the output returns only by a later activation,
push or rollback."
Trigger: two processes follow one pool into one directory, through different nodes. The first removes a retracted
contribution from the output, and records that in the .follow file. The second one's node is in a partition that
lacks the retraction, and publishes a push.
Expected: the second follower keeps the output, or refuses to start beside the first.
With the bug: it writes a version with the retracted contribution, which stays until the partition heals.
Control: the second follower starts after the retraction, and so reads the .follow file.
"""

from client_support import *


def run_test(is_control):
    with Cluster(6, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        output, followers = cluster.directory / "served", []
        model_path = output / "model.safetensors"

        def get_output_markers():
            return sorted(read_markers(model_path.read_bytes())) if model_path.exists() else None

        def start_follower(node):
            followers.append(start_command(cluster, [node], "pull", "sum", "--output", output, "--follow"))

        try:
            for node in [0] if is_control else [0, 3]:
                start_follower(node)
                followers[-1].stdout.readline()
            assert get_output_markers() == [1]
            cluster.isolate_nodes([3, 4, 5])
            cluster.retract_contribution(0, pushed["contribution_id"])
            assert wait_until(lambda: get_output_markers() == []), "the first follower has kept the contribution"
            if is_control:
                start_follower(3)
            cluster.push_delta(3, 2)
            cluster.wait_for_markers([3], [1, 2])
            has_returned = wait_until(lambda: 1 in get_output_markers(), 10)
            print("markers of the output after the retraction of marker 1:", get_output_markers())
            return ["the retracted contribution has returned to the output"] if has_returned else []
        finally:
            for follower in followers:
                follower.kill()
                follower.communicate()


run_script(run_test)
