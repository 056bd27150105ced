"""A team's token puts back into the model a contribution that an admin has deactivated.

Promise: the intent of only admins resubmit what admins retracted. governance.md states this behavior as a limit.
Trigger: an admin deactivates a team's contribution, and the team activates it. Control: the admin retracts it, and
the team resubmits it.
Expected: `forbidden`, as in the control.
With the bug: the activation is acknowledged, and every node serves the contribution again.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        team_token = cluster.create_token("research", "write")
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=team_token)[
            "contribution_id"
        ]
        cluster.run_checked([0], "retract" if is_control else "deactivate", "sum", contribution_id, "--wait", "fleet")
        command = (
            ["push", "sum", cluster.write_delta(1), "--resubmit"]
            if is_control
            else ["activate", "sum", contribution_id]
        )
        code, _ = cluster.run_command([0], *command, "--wait", "fleet", token=team_token)
        print(f"error of the team's command: {code}")
        return ["the contribution is served again"] if cluster.get_markers(0) == [1] else []


run_case(__doc__, find_faults)
