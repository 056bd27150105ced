"""A delayed request affects no later restore, and an acknowledged push is never lost.

Trigger: node 0, whose fsync takes 300 ms (with 10 ms it is a race), is paused for 10 s. A purge that names the
deleted pool's revision 0 waits in its socket. An admin then restores the pool through node 1 (revision 1), a team
pushes to it, and nodes 1 to 4 serve that push. Node 0 resumes. There is no partition.
Expected: the purge gets `conflict` or `refused`, as it does at any other node, and the pool keeps both
contributions.
With the bug: node 0 commits the purge on replicas that have stored the restore. Every node deletes the pool and its
payloads for good.
Control: node 0 is not paused, and receives the same purge once it serves the push.
"""

from history_support import *


def run_scenario(cluster, is_control):
    address = f"/v1/pools/sum@{cluster.recipe_hash}.0"
    cluster.push_delta(1, 1)
    cluster.wait_for_markers(cluster.nodes, [1])
    cluster.send_write(1, "DELETE", f"{address}?revision=0")
    assert wait_until(lambda: cluster.get_markers(0) == "pool_not_found")
    purge = (cluster, 0, "DELETE", f"{address}?purge=true&revision=0")
    with delay_fsync(cluster, 0, 0.3):
        if not is_control:
            cluster.signal_nodes([0], signal.SIGSTOP)
            connection = send_without_waiting(*purge)
        time.sleep(10)
        cluster.send_write(1, "POST", f"{address}/restore?revision=0")
        payload_hash = cluster.push_delta(1, 2)["payload_hash"]
        cluster.wait_for_markers(cluster.nodes[1:], [1, 2])
        if is_control:
            cluster.wait_for_markers([0], [1, 2])
            connection = send_without_waiting(*purge)
        cluster.signal_nodes([0], signal.SIGCONT)
        print("response to the delayed purge:", read_response(connection))
        time.sleep(5)
    markers = [cluster.get_markers(node) for node in cluster.nodes]
    print("served deltas:", markers)
    print(
        "status of the later push's payload:",
        [cluster.send_request(node, "GET", f"/v1/payloads/{payload_hash}").status for node in cluster.nodes],
    )
    return int(markers[1] != [1, 2])


run_case(run_scenario, 5)
