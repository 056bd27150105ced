"""`deactivate --wait` of a contribution whose selection an admin has cancelled fails for good, although it has succeeded.

Promise: 49 and versions.md, "A command that changes nothing waits too"; only a write that loses against a concurrent one
fails the wait. slots.md advises this command to clear `conflict`.
Trigger: 6 nodes are split in halves. An admin deactivates a contribution on one side, and its team changes its weight on
the other. After the heal, and with no concurrent write, the admin runs `deactivate --wait fleet` three times.
Expected: exit status 0, since the contribution is inactive and no node serves it.
With the bug: each run gives `incomplete`, "has lost against a concurrent write ... repeat the command".
Control: the team writes nothing.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("alpha", "write")
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet", token=token)["contribution_id"]
        cluster.isolate_nodes([0, 2, 4])
        cluster.run_checked([0], "deactivate", "sum", contribution_id)
        if not is_control:
            cluster.run_checked([1], "activate", "sum", contribution_id, "--weight", "2", token=token)
        cluster.push_file(1, 3)
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [3], 60)
        time.sleep(3)
        results = [cluster.run_command([0], "deactivate", "sum", contribution_id, "--wait", "fleet") for _ in range(3)]
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        assert (entry["state"], entry["conflict"]) == ("inactive", False), f"the listing has {entry}"
        return [f"the command gives {result}" for code, result in results if code]


run_case(__doc__, find_faults)
