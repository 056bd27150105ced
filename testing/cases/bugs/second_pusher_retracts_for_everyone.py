"""In a partition, a team pushes the tensors that another team pushed first, and retracts them. The heal removes the
first team's push.

Promise: a retraction removes the copies that it observed; an unobserved add survives.
Trigger: 6 nodes in 2 partitioned regions. Team `first` pushes delta 1 in region 0. Team `second` then pushes the
same file in region 1, and retracts it there. Control: no partition, in which case the retraction is `forbidden`.
Expected: after the heal, every node serves the acknowledged contribution of team `first`, or it is listed as a
conflict and its payload is kept.
With the bug: every node serves the base model, the payload is deleted, and the first team's next push of the file
gives `retracted`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        first_token, second_token = cluster.create_token("first", "write"), cluster.create_token("second", "write")
        if not is_control:
            cluster.isolate_nodes([0, 2, 4])
        contribution_id = cluster.push_file(0, 1, "--wait", *["fleet"] * is_control, token=first_token)[
            "contribution_id"
        ]
        cluster.push_file(1, 1, token=second_token)
        retraction_code, _ = cluster.run_command([1], "retract", "sum", contribution_id, token=second_token)
        cluster.block_pairs([])
        cluster.push_file(0, 3, "--wait", token=first_token)
        cluster.push_file(1, 6, "--wait", token=second_token)
        has_healed = lambda: all(
            isinstance(markers := cluster.get_markers(node), list) and {3, 6} <= set(markers) for node in cluster.nodes
        )
        assert wait_until(has_healed, 60), "the partition did not heal within 60 s"
        time.sleep(3)
        served = [cluster.get_markers(node) for node in cluster.nodes]
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        print(
            f"error of the retraction: {retraction_code}; served: {served}; team {entry['team']}, state {entry['state']}"
        )
        if all(1 in markers for markers in served):
            return []
        if entry["conflict"] and cluster.send_request(0, "GET", f"/v1/payloads/{entry['payload_hash']}").status == 200:
            return []
        push_code, _ = cluster.run_command([0], "push", "sum", cluster.write_delta(1), token=first_token)
        return [f"the contribution of team first is {entry['state']}; its next push gives {push_code}"]


run_case(__doc__, find_faults)
