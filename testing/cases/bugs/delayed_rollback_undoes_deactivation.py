"""A delayed rollback makes a contribution live that an admin has deactivated since, and lifts its restriction.

Promise: 52 and http-api.md, "Retries": with its plan as the body, a delayed attempt undoes no later write.
Trigger: a pin has checkpoint 1, which checkpoint 2 replaces. A rollback to the pin reads its plan and is delayed. An
admin deactivates checkpoint 1, which bars it from the model. The rollback then arrives.
Expected: the slot counts as concurrent, or `conflict`, as for a delayed activation.
With the bug: checkpoint 1 is live, with `concurrent_count` 0 and without `conflict`.
Control: the delayed request is an activation.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "pin", "sum", "release")
        cluster.push_file(0, 2, "--slot", "math", "--wait", "fleet")
        if is_control:
            head = cluster.send_request(0, "GET", f"/v1/pools/sum/head?contribution={contribution_id}").body["head"]
            path, body = f"contributions/{contribution_id}/activate?head={head}", None
        else:
            plan = cluster.send_request(0, "GET", "/v1/pools/sum/rollback?version=release").body
            path, body = f"rollback?version={plan['set_digest']}&request_id=first", json.dumps(plan).encode()
        cluster.run_checked([0], "deactivate", "sum", contribution_id, "--wait", "fleet")
        response = cluster.send_request(0, "POST", f"/v1/pools/sum/{path}", body)
        assert response.code in (None, "conflict"), f"the delayed request gives {response.body}"
        is_served = wait_until(lambda: cluster.get_markers(0) == [1], 5)
        return [f"the deactivated checkpoint is served after {response.body}"] if is_served else []


run_case(__doc__, find_faults)
