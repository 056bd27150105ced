"""A delayed rollback undoes the first pusher's deactivation, if that has written only to a second owner's slot.

Promise: 52, a delayed request never undoes a later write; slots.md, "deactivated meanwhile stays `inactive`".
Trigger: the pin `first` has delta 1 in alpha's slot `math`, and the pin `shared` has it only in beta's slot `code`. It is live in
both when 6 nodes are split in two. One side replaces it in `math`, and reads the plan of a rollback to `first`, which is delayed.
The other side rolls back to `shared`, and alpha then deactivates delta 1. After the heal, the first rollback arrives.
Expected: delta 1 stays `inactive`.
With the bug: it is live again.
Control: the other side does not roll back.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6, region_count=1) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        rollback_path = "/v1/pools/sum/rollback?version=first"
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", token=alpha)["contribution_id"]
        cluster.run_checked([0], "pin", "sum", "first")
        cluster.run_checked([0], "deactivate", "sum", contribution_id, "--wait", token=alpha)
        cluster.push_file(0, 1, "--slot", "code", "--wait", token=beta)
        cluster.push_file(0, 6, "--wait")
        cluster.run_checked([0], "pin", "sum", "shared")
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=alpha)
        assert cluster.get_version_markers(3, "shared") == [1, 6]
        assert cluster.send_request(3, "GET", "/v1/pools/sum/rollback?version=shared").status == 200
        cluster.block_pairs([(a, b) for a in cluster.nodes for b in cluster.nodes if a // 3 != b // 3])
        cluster.push_file(0, 3, "--slot", "math", "--wait", token=alpha)
        plan = cluster.send_request(0, "GET", rollback_path).body
        if not is_control:
            assert cluster.run_checked([3], "rollback", "sum", "shared")["changed_count"] == 1
        assert cluster.run_checked([3], "deactivate", "sum", contribution_id, token=alpha)["state"] == "inactive"
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [3, 6], 60)
        time.sleep(3)
        response = cluster.send_request(0, "POST", f"{rollback_path}&request_id=delayed", json.dumps(plan))
        assert response.status in (200, 409), response
        cluster.push_file(0, 9, "--wait")
        markers = cluster.get_markers(0)
        return [f"the deactivated delta 1 is in the model {markers}"] if 1 in markers else []


run_case(__doc__, find_faults)
