"""After concurrent changes of `--block`, no other rule of the policy can be changed, not even `--freeze`.

Promise: each flag of `pool policy` replaces one rule, and the others stay. A list has up to 300 teams.
Trigger: each side of a partition blocks 151 other teams. After the heal, an admin freezes the pool.
Expected: the pool is frozen.
With the bug: the command sends the combined list of 302 teams, which the node refuses.
Control: each side blocks 150 teams.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        for node in (0, 3):
            teams = ",".join(f"team-{node}-{index}" for index in range(150 if is_control else 151))
            cluster.run_checked([node], "pool", "policy", "sum", "--block", teams)
        cluster.block_pairs([])
        assert wait_until(lambda: cluster.run_checked([0], "pool", "policy", "sum")["conflict"], 60, 1), "no heal"
        code, result = cluster.run_command([0], "pool", "policy", "sum", "--freeze")
        return [f"--freeze gives {result}"] if code else []


run_case(__doc__, find_faults)
