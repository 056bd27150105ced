"""`activate --resubmit` gives `conflict` for a spared push that was staged to replace a contribution without a named slot.

Promise: slots.md, "A push beside a retraction": it is "live again in its slot, under a new id, without the file".
Trigger: alpha pushes checkpoint 1 without a slot. 6 nodes are split in halves. alpha stages checkpoint 2 with `--replaces` on one
side, and beta pushes and retracts the same tensors on the other. After the heal, alpha runs `activate --resubmit`.
Expected: checkpoint 2 replaces checkpoint 1.
With the bug: `conflict`, at every repetition.
Control: checkpoint 1 has a named slot.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        slot_flags = ["--slot", "math"] if is_control else []
        first_id = cluster.push_file(0, 1, *slot_flags, "--wait", "fleet", token=alpha)["contribution_id"]
        cluster.isolate_nodes([0, 2, 4])
        second_id = cluster.push_file(0, 2, "--replaces", first_id, "--stage", token=alpha)["contribution_id"]
        cluster.push_file(1, 2, token=beta)
        cluster.run_checked([1], "retract", "sum", second_id, token=beta)
        cluster.push_file(1, 3)
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [1, 3], 60)
        assert wait_until(lambda: cluster.list_contributions(0, "sum")[second_id]["state"] == "retracted", 30)
        code, result = cluster.run_command(
            [0], "activate", "sum", second_id, "--resubmit", "--wait", "fleet", token=alpha
        )
        markers = cluster.get_markers(0)
        return (
            []
            if (code, markers) == (None, [2, 3])
            else [f"the command gives {result}, and the model has the deltas {markers}"]
        )


run_case(__doc__, find_faults)
