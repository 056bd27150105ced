"""`push --stage --replaces ID` succeeds although another contribution has the slot, if the slot has had the pushed tensors.

Promise: U5, "`--replaces` of an already replaced id gives `conflict`".
Trigger: deltas 1, 4 and 7 are pushed to one slot. Delta 1 is then staged with `--replaces` of delta 4.
Expected: `conflict`, since delta 7 has replaced delta 4. With the bug: the staging is acknowledged.
Control: the new delta 10 is staged instead.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        ids = {index: cluster.push_file(0, index, "--slot", "math")["contribution_id"] for index in (1, 4, 7)}
        path = cluster.write_delta(10 if is_control else 1)
        code, _ = cluster.run_command([0], "push", "sum", path, "--stage", "--replaces", ids[4])
        return [] if code == "conflict" else [f"expected conflict, got {code or 'an acknowledgement'}"]


run_case(__doc__, find_faults)
