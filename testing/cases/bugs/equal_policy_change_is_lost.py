"""An acknowledged `--block` is lost at a heal if the other side has made the same change and undone it.

Promise: "Concurrent changes of one rule give its stricter value: ... the teams that either blocks", and the policy
then shows `conflict` (governance.md).
Trigger: 6 nodes are split in halves. On the first side, an admin blocks team `rogue`, and unblocks it again.
Afterwards, on the second side, an admin of the same team blocks `rogue`. The partition heals.
Expected: the later block, which no unblock has observed, holds.
With the bug: the team pushes again, and the policy shows no conflict.
Control: the first side blocks and unblocks another team.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        cluster.run_checked([0], "pool", "policy", "sum", "--block", "other" if is_control else "rogue")
        cluster.run_checked([0], "pool", "policy", "sum", "--unset", "block")
        print(cluster.run_checked([3], "pool", "policy", "sum", "--block", "rogue"))
        cluster.block_pairs([])
        cluster.push_file(0, 3)
        cluster.push_file(3, 6)
        cluster.wait_for_markers(cluster.nodes, [3, 6], 60)
        policy = cluster.run_checked([3], "pool", "policy", "sum")
        token = cluster.create_token("rogue", "write")
        code, _ = cluster.run_command([3], "push", "sum", cluster.write_delta(1), token=token)
        return [] if code == "forbidden" else [f"a push of the blocked team gives {code or 'success'}; {policy}"]


run_case(__doc__, find_faults)
