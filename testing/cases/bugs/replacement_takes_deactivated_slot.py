"""`push --replaces` also takes a slot in which its target was deactivated, and inherits that slot's old weight.

Promise: slots.md, `push --replaces ID` replaces "in the slot of `ID`" and "inherits the slot's weight"; a slot holds one
checkpoint of a run (promise 29).
Trigger: plain use. A checkpoint is pushed to `draft` with weight 4, deactivated, and pushed to `final` with weight 1.
Checkpoint 2 is pushed with `--replaces`, and checkpoint 3 with `--slot final`.
Expected: checkpoint 2 has weight 1, and checkpoint 3 replaces it.
With the bug: checkpoint 2 has weight 4, and stays in the model beside checkpoint 3.
Control: the first push goes to `final` too.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        slot = "final" if is_control else "draft"
        contribution_id = cluster.push_file(0, 1, "--slot", slot, "--weight", "4")["contribution_id"]
        cluster.run_checked([0], "deactivate", "sum", contribution_id)
        cluster.push_file(0, 1, "--slot", "final", "--weight", "1", "--wait", "fleet")
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        assert (entry["slot"], entry["weight"], entry.get("other_slots", [])) == ("final", 1, []), (
            f"the listing has {entry}"
        )
        weight = cluster.push_file(0, 2, "--replaces", contribution_id, "--wait", "fleet")["weight"]
        cluster.push_file(0, 3, "--slot", "final", "--wait", "fleet")
        markers = cluster.get_markers(0)
        return (
            []
            if (weight, markers) == (1, [3])
            else [f"checkpoint 2 got weight {weight}, and the model has the deltas {markers}"]
        )


run_case(__doc__, find_faults)
