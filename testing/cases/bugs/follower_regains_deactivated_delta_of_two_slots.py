"""A follower regains a deactivated contribution from a node that lacks the deactivation, if it has two slots.

Promise: following.md: "A contribution that a write has removed from the output returns only by a later activation, push
or rollback."
Trigger: a team pushes delta 1 to its slots `run` and `best`, and delta 2 then replaces it in `run`. During a
partition, an admin deactivates delta 1 on side A, and the follower removes it. The run pushes delta 3 to `run` on
side B. The follower's node is killed, and it continues at a node of side B.
Expected: the output stays without delta 1, since no write has selected it after its deactivation.
With the bug: `slot_sequence` is the sum of the heads' orders over all slots of the contribution. The push of delta 3
to `run` raises it, so the follower takes it for a later activation of delta 1. The version removes no retracted
contribution, so the documented exception does not apply.
Control: side B pushes delta 3 to a new slot.
"""

from serving_support import *


def run_test(is_control):
    with Cluster(6) as cluster:
        side_a, side_b = [0, 1, 2], [3, 4, 5]
        start_cluster(cluster)
        token = cluster.create_token("team", "write")

        def push_delta(node, index, slot, scope="fleet"):
            arguments = "push", "sum", write_delta(cluster, index), "--slot", slot, "--wait", scope
            return run_successfully(cluster, [node], *arguments, token=token)["contribution_id"]

        push_delta(0, 1, "run")
        contribution_id = push_delta(0, 1, "best")
        push_delta(0, 2, "run")
        follower = start_command(cluster, [0, 3], "pull", "sum", "--output", get_output_path(cluster), "--follow")
        try:
            assert wait_until(lambda: read_output_markers(cluster) == [1, 2]), "the first pull did not finish"
            cluster.isolate_nodes(side_a)
            run_successfully(cluster, [0], "deactivate", "sum", contribution_id, "--wait")
            assert wait_until(lambda: read_output_markers(cluster) == [2]), "the output did not lose delta 1"
            push_delta(side_b[0], 3, "other" if is_control else "run", "node")
            cluster.kill_nodes([0])
            has_returned = wait_until(lambda: 1 in read_output_markers(cluster), 15)
            print(f"deltas in the output after the failover: {read_output_markers(cluster)}")
            cluster.block_pairs([])
            assert wait_until(lambda: cluster.get_markers(3) in ([3], [2, 3]), 60), "delta 1 is live after the heal"
            return ["the output has the deactivated delta 1 again"] * bool(has_returned)
        finally:
            follower.kill()


run_script(run_test)
