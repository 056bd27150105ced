"""A replacement is one version: none has both deltas, or neither. A missing payload removes no other contribution.

Trigger: 4 nodes, of which node 3 has a link of 8 Mbit/s. A push of 20 MB replaces delta 1 in a slot. The team then
keeps delta 1 for longer than the retention period, with `deactivate`, as docs/reference/slots.md advises. Nothing is
retracted or lost.
Expected: node 3 serves delta 1 until it holds delta 2.
With the bug: node 3 publishes a version with neither delta, and serves it until its transfer ends.
Control: no `deactivate`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, bulk_size=5_000_000, region_count=1) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 3, "--slot", "other")
        replaced_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1, 3])
        cluster.limit_links([([0, 1, 2], [3])], 8)
        cluster.push_file(0, 2, "--slot", "math")
        if not is_control:
            cluster.run_checked([0], "deactivate", "sum", replaced_id)
        assert cluster.get_markers(3) != [2, 3], "node 3 holds delta 2 too early"
        changes = cluster.record_markers([3], 90, lambda markers: markers == [2, 3])
        print(f"(seconds, node, deltas): {changes}")
        return [
            f"node {node} serves {markers} after {seconds} s; expected [1, 3] or [2, 3]"
            for seconds, node, markers in changes
            if markers not in ([1, 3], [2, 3])
        ]


run_case(__doc__, find_faults)
