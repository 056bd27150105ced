"""A repetition of `retract` deletes the payload of a push that the first command had not observed.

Trigger: 6 nodes are split in halves. One side pushes tensors that the other pushes and retracts. The command is repeated
  after the heal. Control: it is not repeated.
Expected: the contribution keeps its `conflict` until `retract` is given the printed `--conflict-id`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        cluster.isolate_nodes([0, 2, 4])
        contribution_id = cluster.push_file(1, 1, "--slot", "run", token=cluster.create_token("beta", "write"))[
            "contribution_id"
        ]
        cluster.push_file(0, 1)
        cluster.run_checked([0], "retract", "sum", contribution_id)
        cluster.block_pairs([])

        def has_conflict():
            return cluster.list_contributions(0, "sum")[contribution_id]["conflict"]

        assert wait_until(has_conflict, 60), "the heal gave no conflict"
        if is_control:
            return []
        conflict_id = cluster.run_checked([0], "retract", "sum", contribution_id)["conflict_id"]
        if not conflict_id or not has_conflict():
            return ["the repetition has ended the conflict"]
        cluster.run_checked([0], "retract", "sum", contribution_id, "--conflict-id", conflict_id)
        return [] if wait_until(lambda: not has_conflict(), 30) else ["--conflict-id has not ended the conflict"]


run_case(__doc__, find_faults)
