"""`push --replaces` takes both slots in which its target was deactivated separately, and the first one's weight.

Promise: slots.md, `push --replaces ID` replaces "in the slot of `ID`" and "inherits the slot's weight".
Trigger: plain use. A checkpoint is pushed to `draft` with weight 4 and deactivated, and then to `final` with weight 1
and deactivated. Checkpoint 2 is pushed with `--replaces`, and checkpoint 3 with `--slot final`.
Expected: checkpoint 2 is refused, or has weight 1. The model has only checkpoint 3.
With the bug: checkpoint 2 has weight 4, and stays in the model beside checkpoint 3.
Control: the first push goes to `final` too.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        for slot, weight in [("final" if is_control else "draft", "4"), ("final", "1")]:
            contribution_id = cluster.push_file(0, 1, "--slot", slot, "--weight", weight)["contribution_id"]
            cluster.run_checked([0], "deactivate", "sum", contribution_id)
        result = cluster.run_client([0], "--json", "push", "sum", cluster.write_delta(2), "--replaces", contribution_id)
        value = json.loads(result.stdout)
        assert result.returncode == 0 or (not is_control and value["error"]["code"] == "conflict"), value
        cluster.push_file(0, 3, "--slot", "final", "--wait", "fleet")
        weight, markers = value.get("weight", 1), cluster.get_markers(0)
        return [] if (weight, markers) == (1, [3]) else [f"checkpoint 2 got weight {weight}; the model has {markers}"]


run_case(__doc__, find_faults)
