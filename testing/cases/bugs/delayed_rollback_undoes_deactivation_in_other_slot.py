"""A delayed rollback makes a contribution live that its team has deactivated in another slot since.

Promise: slots.md, "A contribution of the version that is deactivated meanwhile stays `inactive`".
Trigger: a pin has delta 1 in the slot `math`. Delta 3 replaces it, and delta 1 is pushed to the slot `code`. A rollback
to the pin reads its plan and is delayed. The team deactivates delta 1. The rollback then arrives.
Expected: delta 1 stays inactive. With the bug: delta 1 is live, with `concurrent_count` 0.
Control: delta 1 is not pushed to `code`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        token, path = cluster.create_token("alpha", "write"), "/v1/pools/sum/rollback?version=paper"
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", token=token)["contribution_id"]
        cluster.run_checked([0], "pin", "sum", "paper")
        cluster.push_file(0, 3, "--slot", "math", "--wait", token=token)
        if not is_control:
            cluster.push_file(0, 1, "--slot", "code", "--wait", token=token)
        plan = cluster.send_request(0, "GET", path).body
        cluster.run_checked([0], "deactivate", "sum", contribution_id, "--wait", token=token)
        response = cluster.send_request(0, "POST", f"{path}&request_id=delayed", json.dumps(plan))
        assert response.status == 200, response
        state = cluster.list_contributions(0, "sum")[contribution_id]["state"]
        return [] if state == "inactive" else [f"delta 1 is {state} after the delayed rollback"]


run_case(__doc__, find_faults)
