"""New empty nodes count toward the majority of a cold start, so a minority of restored nodes serves a retracted delta.

"a cold start needs word from more than half of the remembered nodes". Promise 28 excuses only stale nodes that "are
a majority of the nodes that they remember".
Trigger: 5 nodes. Nodes 0 and 1 are backed up, a delta is retracted, and both are restored. They start with 2 new
empty nodes at new addresses, while those 4 cannot reach the other 3. The restored nodes hear 2 of the 5 that they
remember.
Expected: they answer `catching_up`.
With the bug: all 4 are ready after about 7 s, and serve the retracted delta.
Control: only 1 new node is added.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(7, seed_nodes=[0, 1, 2, 3]) as cluster:
        old_nodes, restored_nodes, new_nodes = [0, 1, 2, 3, 4], [0, 1], [5] if is_control else [5, 6]
        start_cluster(cluster, old_nodes)
        cluster.push_file(0, 3)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        time.sleep(7)  # Covers the background fsyncs, and the saving of the members.
        cluster.kill_nodes(restored_nodes)
        for node in restored_nodes:
            shutil.copytree(cluster.get_data_directory(node), cluster.directory / f"backup-{node}")
        cluster.start_nodes(restored_nodes)
        cluster.wait_until_ready(old_nodes)
        cluster.run_checked([0], "retract", "sum", bad_id, "--wait", "fleet")
        cluster.wait_for_markers(old_nodes, [3])
        cluster.kill_nodes(restored_nodes)
        for node in restored_nodes:
            cluster.wipe_node(node)
            (cluster.directory / f"backup-{node}").rename(cluster.get_data_directory(node))
        side = restored_nodes + new_nodes
        cluster.isolate_nodes(side)
        cluster.start_nodes(side)
        wait_until(lambda: all(map(cluster.is_ready, side)), 25)
        print("/readyz of node 0:", cluster.send_request(0, "GET", "/readyz").body)
        return [f"node {node} serves retracted delta 1" for node in side if cluster.get_markers(node) == [1, 3]]


run_case(__doc__, find_faults)
