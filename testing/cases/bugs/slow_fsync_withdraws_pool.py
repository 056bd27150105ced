"""A retraction whose fsync takes 3 s makes a healthy node answer 503 for the pool, although it could merge the next version.

Promise: a node serves its last complete version. Promise 12 and docs/reference/fleet.md exempt only a node that cannot
store the retraction, or whose fsyncs "fail or hang".
Trigger: every fsync of the 3 nodes takes 3 s, as on one busy storage system, and succeeds. A contribution is retracted.
Expected: each read gives the version with or without it.
With the bug: all nodes answer `catching_up` until the fsync has ended and the next version is merged.
Control: the fsyncs take 0.3 s.
"""

from concurrent.futures import ThreadPoolExecutor

from leads_support import *


def find_violations(is_control):
    with FaultCluster(3) as cluster, ThreadPoolExecutor() as executor:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.push_delta(0, 3)
        cluster.wait_for_markers(cluster.nodes, [1, 3])
        time.sleep(3)
        with cluster.inject_fault(cluster.nodes, "fsync,fdatasync", f"delay_enter={300 if is_control else 3000}ms"):
            retraction = executor.submit(cluster.retract_contribution, 0, contribution_id)
            changes = cluster.record_markers(cluster.nodes, 12)
            retraction.result()
        cluster.wait_for_markers(cluster.nodes, [3])
        print("(seconds, node, response):", changes)
        return [f"node {node} answers {it} after {seconds} s" for seconds, node, it in changes if isinstance(it, str)]


run_case(find_violations)
