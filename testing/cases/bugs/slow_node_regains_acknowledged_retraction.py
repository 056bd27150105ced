"""A node that has dropped a contribution serves it again after a restart, although its retraction was acknowledged.

Promise: docs/internals/promises.md, 31 ("Once a node has dropped a retracted contribution, it never serves it as `latest`
again: not after ... a restart"). Three disks have stored the retraction, and the node keeps its own disk.
Trigger: nodes 4 and 5 of 6 are cut off. The fsyncs of node 3 take 10 s, so it serves the version without the contribution
before it has written the retraction. It is killed, and restarts on the side of nodes 4 and 5.
Expected: node 3 does not serve the contribution again.
With the bug: it does, until the partition heals.
Control: no slow fsync.
"""

from leads_support import *

SLOW_NODE, CUT_OFF_NODES = 3, [4, 5]


def find_violations(is_control):
    with FaultCluster(6, region_count=1) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.push_delta(0, 3)
        cluster.wait_for_markers(cluster.nodes, [1, 3])
        cluster.isolate_nodes(CUT_OFF_NODES)
        time.sleep(8)
        fault = f"delay_enter={1 if is_control else 10000}ms"
        with cluster.inject_fault([SLOW_NODE], "fsync,fdatasync", fault, "records.log"):
            # The retraction queues behind the fsync of this record.
            cluster.send_write(0, "PUT", "/v1/pools/other?strategy=average", encode_tensors({"weight": np.ones(64)}))
            cluster.retract_contribution(0, contribution_id)
            wait_until(lambda: cluster.get_markers(SLOW_NODE) == [3], 4)
            before = cluster.get_markers(SLOW_NODE)
            cluster.kill_nodes([SLOW_NODE])
        cluster.isolate_nodes([SLOW_NODE, *CUT_OFF_NODES])
        cluster.start_nodes([SLOW_NODE])
        assert wait_until(lambda: isinstance(cluster.get_markers(SLOW_NODE), list), 60), "node 3 serves nothing"
        after = cluster.get_markers(SLOW_NODE)
        print(f"before the restart: {before}; after it: {after}")
        return [f"node {SLOW_NODE} has served {before}, and then {after}"] * (before == [3] != after)


run_case(find_violations)
