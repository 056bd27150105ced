"""A partition during the transfer of a slot's new payload removes the slot's previous contribution from the model.

Promise: a node serves its last complete version until it holds every payload; never neither delta.
Trigger: 6 nodes in 2 regions, 20 Mbit/s between them. A push of 20 MB replaces delta 1 in a slot, through region 0.
Once its record has reached region 1, the regions are partitioned for 35 s. Control: no partition.
Expected: region 1 serves delta 1, which it holds, until it has the new payload.
With the bug: after about 20 s region 1 publishes a version with neither delta.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6, bulk_size=5_000_000) as cluster:
        entry_region, other_region = [0, 2, 4], [1, 3, 5]
        start_cluster(cluster)
        cluster.push_file(0, 3, "--slot", "other")
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
        cluster.limit_links([(entry_region, other_region), (other_region, entry_region)], 20)
        results = []
        push = threading.Thread(
            target=lambda: results.append(
                cluster.run_command([0], "push", "sum", cluster.write_delta(2), "--slot", "math")
            )
        )
        push.start()
        assert wait_until(lambda: len(cluster.list_contributions(1, "sum")) == 3, 20), "the record did not reach node 1"
        if not is_control:
            cluster.isolate_nodes(entry_region)
        is_slot_empty = lambda markers: markers not in ([1, 3], [2, 3])
        changes = cluster.record_markers(other_region, 35, is_slot_empty)
        push.join()
        print(f"error of the push: {results[0][0]}; (seconds, node, deltas): {changes}")
        return [
            f"node {node} serves {markers} after {seconds} s; expected [1, 3] or [2, 3]"
            for seconds, node, markers in changes
            if is_slot_empty(markers)
        ]


run_case(__doc__, find_faults)
