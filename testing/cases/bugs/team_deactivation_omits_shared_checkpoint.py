"""An admin's `deactivate --team` neither restricts nor lists a replaced checkpoint that a second team has pushed.

Promise: governance.md, "After an admin's `deactivate`, the team cannot activate its staged or replaced contributions
either", and "A contribution that another team also owns stays, and is listed as `kept`" (promise 61).
Trigger: alpha replaces checkpoint 1 with 2. beta stages checkpoint 1. An admin deactivates the team alpha.
Expected: alpha cannot activate checkpoint 1, or the result lists that as `kept`.
With the bug: `kept_ids` is empty and `live_count` is 0, and alpha then puts checkpoint 1 back into the model.
Control: beta stages nothing.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        contribution_id = cluster.push_file(0, 1, "--slot", "math", token=alpha)["contribution_id"]
        cluster.push_file(0, 2, "--slot", "math", token=alpha)
        if not is_control:
            cluster.push_file(0, 1, "--slot", "trial", "--stage", token=beta)
        result = cluster.run_checked([0], "deactivate", "sum", "--team", "alpha", "--wait", "fleet")
        code, _ = cluster.run_command([0], "activate", "sum", contribution_id, "--wait", token=alpha)
        if code == "forbidden" or contribution_id in result["kept_ids"]:
            return []
        return [f"kept_ids is {result['kept_ids']}, and the model has the deltas {cluster.get_markers(0)} again"]


run_case(__doc__, find_faults)
