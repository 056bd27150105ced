"""`activate --wait` of a served contribution fails for good if its last write has lost in another of its slots.

Promise: 49 and versions.md, "A command that changes nothing waits too"; the error advises repeating the command.
Trigger: a checkpoint is in the slots `last` and `best`. 6 nodes are split in halves. One side changes its weight, and the
other pushes twice to `last`. After the heal, and with no concurrent write, `activate --weight 2 --wait fleet` runs three times.
Expected: exit status 0, since every node serves the checkpoint with that weight.
With the bug: each run gives `incomplete`, "has lost against a concurrent write ... repeat the command".
Control: the other side pushes to a third slot.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        for slot in ("last", "best"):
            contribution_id = cluster.push_file(0, 1, "--slot", slot, "--wait", "fleet")["contribution_id"]
        cluster.isolate_nodes([0, 2, 4])
        arguments = ["activate", "sum", contribution_id, "--weight", "2"]
        cluster.run_checked([0], *arguments)
        for index in (3, 4):
            cluster.push_file(1, index, "--slot", "other" if is_control else "last")
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [1, 4], 60)
        time.sleep(3)
        results = [cluster.run_command([0], *arguments, "--wait", "fleet") for _ in range(3)]
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        assert (entry["state"], entry["weight"]) == ("live", 2), f"the listing has {entry}"
        return [f"the command gives {result}" for code, result in results if code]


run_case(__doc__, find_faults)
