"""A node that has read its records from `records.unread-N` has no fleet id, so it brings them into a foreign fleet.

Promise: fleet.md, "Foreign fleets" ("If nodes of two fleets with one key meet, they exchange nothing").
Trigger: a fleet stops, and another fleet with the same key reuses two of its addresses. The first fleet's node 0 starts
while it is cut off, and its record log gives EIO for the first 10 s. It then reads the log, and the partition heals.
Expected: the second fleet refuses node 0, and keeps its model.
With the bug: node 0 joins it, and all its nodes serve the first fleet's delta.
`--unread` heals the partition 15 s before the read error ends.
`--control` traces the same system calls, which don't fail.
"""

from unread_log_support import *

FIRST_NODES, SECOND_NODES = [0, 1, 2], [1, 2, 3]


def check_separation(is_control):
    with RecoveryCluster(4, seed_nodes=FIRST_NODES) as cluster:
        start_cluster(cluster, FIRST_NODES)
        cluster.push_marker(0, 1, "--wait", "fleet")
        command = cluster.processes[0].args
        cluster.kill_nodes(FIRST_NODES)
        cluster.wipe_node(1)
        cluster.wipe_node(2)
        cluster.seed_nodes = SECOND_NODES
        start_cluster(cluster, SECOND_NODES)
        cluster.push_marker(1, 2, "--wait", "fleet")
        cluster.isolate_nodes([0])
        tracer = restart_with_unreadable_log(cluster, 0, command, is_control)
        if "--unread" in sys.argv:
            cluster.block_pairs([])
            time.sleep(15)
        end_read_fault(cluster, 0, tracer)
        cluster.block_pairs([])
        is_changed = wait_until(lambda: cluster.get_markers(1) == [1, 2], 40, 0.5)
        print("deltas by node:", [cluster.get_markers(node) for node in cluster.nodes])
        return is_changed


run_check(check_separation)
