"""A delayed rollback empties a slot whose contribution its owner has not deactivated.

Promise: 29, no version has neither checkpoint; slots.md, a second owner "may change only its own slots".
Trigger: the pin `first` has delta 1 in alpha's slot `math`. Delta 3 replaces it, and the pin `second` has only that.
The team beta pushes delta 1 to its slot `code`. A rollback to `first` reads its plan and is delayed. Meanwhile beta
deactivates its copy, or an admin rolls back to `second`.
Expected: `math` has delta 1 or delta 3, as in either order of the two writes.
With the bug: it has neither.
Control: the plan is read after the other write.
"""

from slot_support import *


def get_final_markers(is_control, is_second_rollback):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        path = "/v1/pools/sum/rollback?version=first"
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", token=alpha)["contribution_id"]
        cluster.run_checked([0], "pin", "sum", "first")
        cluster.push_file(0, 3, "--slot", "math", "--wait", token=alpha)
        cluster.run_checked([0], "pin", "sum", "second")
        cluster.push_file(0, 1, "--slot", "code", "--wait", token=beta)
        plan = cluster.send_request(0, "GET", path).body
        if is_second_rollback:
            cluster.run_checked([0], "rollback", "sum", "second", "--wait")
        else:
            cluster.run_checked([0], "deactivate", "sum", contribution_id, "--wait", token=beta)
        if is_control:
            plan = cluster.send_request(0, "GET", path).body
        response = cluster.send_request(0, "POST", f"{path}&request_id=delayed", json.dumps(plan))
        assert response.status in (200, 409), response
        cluster.push_file(0, 6, "--wait")
        return cluster.get_markers(0)


def find_faults(is_control):
    results = {
        cause: get_final_markers(is_control, cause == "a second rollback")
        for cause in ("beta's deactivation", "a second rollback")
    }
    return [f"after {cause}, the slot math is empty" for cause, markers in results.items() if markers == [6]]


run_case(__doc__, find_faults)
