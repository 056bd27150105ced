"""`retract --team` and `deactivate --team` ignore `--wait fleet` if they empty no live slot, as when the command is
repeated.

Promise: after --wait fleet, every member that is not marked down serves the write.
Trigger: 4 nodes. Node 3 is unreachable for a few seconds, and not marked down. Three cases, each for its own team:
`retract --team --wait fleet` times out and is repeated; the same for `deactivate --team`; and `deactivate --team`
without a wait precedes `retract --team --wait fleet`. Control: the same commands with the contribution's id instead
of --team.
Expected: the last command fails with `incomplete` and names node 3, as in the control.
With the bug: it exits with status 0 at once and names no node, while node 3 is ready and serves the team's
contribution.
"""

from slot_support import *

WAIT_FLAGS = ["--wait", "fleet", "--wait-timeout", "1s"]
CASES = {
    "repeated retract": [("retract", WAIT_FLAGS), ("retract", WAIT_FLAGS)],
    "repeated deactivate": [("deactivate", WAIT_FLAGS), ("deactivate", WAIT_FLAGS)],
    "retract after deactivate": [("deactivate", []), ("retract", WAIT_FLAGS)],
}


def find_faults(is_control):
    with SlotCluster(4, region_count=1) as cluster:
        start_cluster(cluster)
        faults = []
        for index, (case, commands) in enumerate(CASES.items(), 1):
            team = f"team-{index}"
            contribution_id = cluster.push_file(
                0, index, "--slot", "math", "--wait", "fleet", token=cluster.create_token(team, "write")
            )["contribution_id"]
            cluster.wait_for_markers(cluster.nodes, [index], 60)
            cluster.isolate_nodes([3])
            for command, flags in commands:
                code, result = cluster.run_command(
                    [0], command, "sum", *([contribution_id] if is_control else ["--team", team]), *flags
                )
            unreachable_nodes = result.get("wait", {}).get("unreachable")
            print(
                f"{case}: error {code}, wait: {result.get('wait')}, members that node 0 considers up: {cluster.get_metric(0, 'mergemesh_members'):.0f}"
            )
            if code is None and not unreachable_nodes and cluster.get_markers(3) == [index]:
                faults.append(f"{case}: exit status 0, and node 3 serves the contribution")
            cluster.block_pairs([])
            cluster.wait_for_markers(cluster.nodes, [], 60)
        return faults


run_case(__doc__, find_faults)
