"""After a power loss of the whole fleet, a member that starts at another's address removes it, however late it starts.

Promise: B8, D31, D50. The journal of b57ff09e limits this to a move within seconds of a crash.
Trigger: all 6 nodes get SIGKILL, and disks 2 and 3 swap their addresses. Disks 0, 1, 2 and 4 start as a majority, and
disks 0 to 2 stop. Disks 3 to 5 acknowledge a retraction and a revocation, and stop. Disks 0 to 2 start first.
Expected: 3 of 6 nodes wait. With the bug: they serve the retracted delta to the revoked token.
Control: each node keeps its address.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(6, region_count=1, seed_nodes=[0, 5]) as cluster:
        start_cluster(cluster)
        contribution_id, token = cluster.push_delta(0, 1)["contribution_id"], cluster.create_token("vision", "read")
        cluster.wait_for_markers(cluster.nodes, [1])
        time.sleep(6)  # Every node saves its members.
        cluster.kill_nodes(cluster.nodes)
        stale_nodes, current_nodes = [0, 1, 2], [3, 4, 5]
        if not is_control:
            first, second, temporary = map(cluster.get_data_directory, (2, 3, "temporary"))
            for source, target in ((first, temporary), (second, first), (temporary, second)):
                source.rename(target)
            stale_nodes, current_nodes = [0, 1, 3], [2, 4, 5]
        cluster.start_nodes([*stale_nodes, 4])
        cluster.wait_until_ready([*stale_nodes, 4])
        time.sleep(6)
        cluster.stop_nodes(stale_nodes)
        cluster.start_nodes(current_nodes)
        cluster.wait_until_ready(current_nodes)
        cluster.retract_contribution(4, contribution_id)
        cluster.run_checked([4], "token", "revoke", token)
        cluster.wait_for_markers(current_nodes, [])
        cluster.stop_nodes(current_nodes)
        cluster.start_nodes(stale_nodes)
        wait_until(lambda: cluster.is_ready(0), 25)
        print("/readyz:", cluster.get_readiness(0))
        response = cluster.send_request(0, "GET", "/v1/pools/sum/model", token=token)
        if response.status != 200:
            return []
        return [f"3 of 6 nodes serve retracted delta {sorted(read_markers(response.body))} to a revoked token"]


run_case(check_case)
