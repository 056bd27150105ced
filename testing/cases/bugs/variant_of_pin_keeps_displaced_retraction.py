"""A variant of a pin gives `version_gone` for a retracted contribution that it displaces.

Promise: 59, and versions.md, "`--with` displaces the contribution that this version has in its slot."
Trigger: a delta is pushed without a slot and then to the slot `math`, and that version is pinned. A successor replaces
it, and it is retracted. A client pulls the pin with the successor.
Expected: the successor and the pin's other delta. With the bug: `version_gone`.
Control: the delta has had only the slot `math`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        if not is_control:
            cluster.push_file(0, 1, "--wait")
        retracted_id = cluster.push_file(0, 1, "--slot", "math", "--wait")["contribution_id"]
        cluster.push_file(0, 4, "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "paper")
        successor_id = cluster.push_file(0, 3, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "retract", "sum", retracted_id, "--wait", "fleet")
        markers = [cluster.get_version_markers(node, f"paper&with={successor_id}") for node in cluster.nodes]
        return [] if markers == [[3, 4]] * 3 else [f"the variant gives {markers}"]


run_case(__doc__, find_faults)
