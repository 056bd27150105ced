"""In a partition, a team pushes tensors that the other side has retracted. The heal deletes the payload of that push.

Trigger: 6 nodes in 2 partitioned regions. A team pushes delta 1 in region 0 and retracts it, and pushes the same file to a slot in
  region 1. Control: only the push in region 1.
Expected: after the heal no node serves the contribution, it is listed as a conflict, and `activate --resubmit` brings it back to its
  slot without the file, through a node of region 0.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("vision", "write")
        cluster.isolate_nodes([0, 2, 4])
        contribution_id = cluster.push_file(1, 1, "--slot", "run", token=token)["contribution_id"]
        if not is_control:
            cluster.push_file(0, 1, token=token)
            cluster.run_checked([0], "retract", "sum", contribution_id, token=token)
        cluster.push_file(0, 3, token=token)
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [1, 3] if is_control else [3])
        if is_control:
            return []
        # A node deletes an unneeded payload within this time.
        time.sleep(8)
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        if (entry["state"], entry["conflict"]) != ("retracted", True):
            return [f"the listing has {entry}"]
        other_token = cluster.create_token("speech", "write")
        if not cluster.run_command([0], "activate", "sum", contribution_id, "--resubmit", token=other_token)[0]:
            return ["another team has resubmitted the payload"]
        result = cluster.run_checked([0], "activate", "sum", contribution_id, "--resubmit", "--wait", token=token)
        cluster.wait_for_markers(cluster.nodes, [1, 3])
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        return (
            [] if result["slot"] == "run" and not entry["conflict"] else [f"got {result}, and the listing has {entry}"]
        )


run_case(__doc__, find_faults)
