"""A node does not serve a retraction until its record and its version's entry in the history are fsynced.

Promise: docs/reference/fleet.md, "Slow disks".
Trigger: every fsync of the 3 nodes takes 12 s, and succeeds. A contribution is retracted.
Expected: every node serves the version without it before the retraction is acknowledged.
With the bug: the nodes answer `catching_up` from 2 s until two fsyncs have ended.
Control: the fsyncs take 0.1 s, and the acknowledgement may come first.
"""

from concurrent.futures import ThreadPoolExecutor

from leads_support import *


def find_violations(is_control):
    with FaultCluster(3) as cluster, ThreadPoolExecutor() as executor:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.push_delta(0, 3)
        cluster.wait_for_markers(cluster.nodes, [1, 3])
        with cluster.inject_fault(cluster.nodes, "fsync,fdatasync", f"delay_enter={100 if is_control else 12000}ms"):
            retraction = executor.submit(cluster.retract_contribution, 0, contribution_id)
            is_served = lambda: all(cluster.get_markers(node) == [3] for node in cluster.nodes)
            wait_until(lambda: is_served() or (retraction.done() and not is_control))
            responses = {node: cluster.get_markers(node) for node in cluster.nodes}
        retraction.result()
        return [f"node {node} answers {it} after the stall" for node, it in responses.items() if it != [3]]


run_case(find_violations)
