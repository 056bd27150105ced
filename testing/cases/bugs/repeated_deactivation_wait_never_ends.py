"""A repeated `deactivate --wait` of a contribution that another team also owns runs into its timeout (10 minutes by
default).

Promise: docs/reference/versions.md: a command that changes nothing waits too, and returns when the node serves the write.
Trigger: team b pushes delta 1, and team a pushes it to slot y. Team a deactivates it twice, as a retry of a script
would.
Expected: the second command succeeds like the first one, which leaves the contribution live for team b.
With the bug: it waits for `excludes`, and then names every node as not serving the write.
Control: team b does not push the delta.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        token, other_token = [cluster.create_token(team, "write") for team in "ab"]
        if not is_control:
            cluster.push_file(0, 1, "--wait", "fleet", token=other_token)
        contribution_id = cluster.push_file(0, 1, "--slot", "y", "--wait", "fleet", token=token)["contribution_id"]
        arguments = ["deactivate", "sum", contribution_id, "--wait", "fleet", "--wait-timeout", "15s"]
        cluster.run_checked([0], *arguments, token=token)
        code, result = cluster.run_command([0], *arguments, token=token)
        return [f"the repeated command failed: {result}"] if code else []


run_case(__doc__, find_faults)
