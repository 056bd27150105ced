"""A change of an unrelated policy rule on the other side of a partition removes an acknowledged `--block`.

Promise: no new write that the policy forbids is acknowledged; unnamed rules are kept.
Trigger: 6 nodes in 2 partitioned regions. An admin blocks team `rogue` in region 0. In region 1, an admin sets
--max-weight and --max-live in two commands. Control: no partition.
Expected: after the heal, the pushes of team `rogue` are `forbidden`.
With the bug: they are acknowledged and served, also by the node that acknowledged the block. The policy only shows
`conflict`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        rogue_token = cluster.create_token("rogue", "write")
        push_as_rogue = lambda: cluster.run_command([0], "push", "sum", cluster.write_delta(1), token=rogue_token)[0]
        if not is_control:
            cluster.isolate_nodes([0, 2, 4])
        cluster.run_checked([0], "pool", "policy", "sum", "--block", "rogue")
        assert push_as_rogue() == "forbidden", "the block has no effect"
        cluster.run_checked([1], "pool", "policy", "sum", "--max-weight", "4")
        cluster.run_checked([1], "pool", "policy", "sum", "--max-live", "3")
        cluster.block_pairs([])
        cluster.push_file(1, 3)
        cluster.wait_for_markers(cluster.nodes, [3], 60)
        print("policy after the heal:", cluster.run_checked([0], "pool", "policy", "sum"))
        code = push_as_rogue()
        return [] if code == "forbidden" else [f"a push of the blocked team has error {code}"]


run_case(__doc__, find_faults)
