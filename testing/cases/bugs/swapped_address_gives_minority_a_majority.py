"""A node that starts at another member's address counts for both, so half of a fleet serves a retracted delta.

Promise: a stopped fleet starts only "once more than half of the nodes that it remembers run" (fleet.md, gossip.md,
D28), and a retracted contribution is in no later version (B8).
Trigger: nodes 0 to 2 of 6 stop. The others acknowledge a retraction and a revocation, and stop. Nodes 2 and 3 swap their
addresses, as with DHCP or pod addresses. The nodes with disks 0 to 2 start first. No disk is lost or restored, and there
is no partition and no `--whole-fleet-start`.
Expected: 3 of 6 nodes are no majority, and wait. Any fourth node has the retraction.
With the bug: they become ready, and serve the retracted delta to the revoked token.
Control: each node keeps its address.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(6, region_count=1, seed_nodes=[0, 5]) as cluster:
        start_cluster(cluster)
        contribution_id, token = cluster.push_delta(0, 1)["contribution_id"], cluster.create_token("vision", "read")
        cluster.wait_for_markers(cluster.nodes, [1])
        time.sleep(6)  # Every node saves its members.
        cluster.stop_nodes([0, 1, 2])
        cluster.retract_contribution(3, contribution_id)
        cluster.run_checked([3], "token", "revoke", token)
        cluster.wait_for_markers([3, 4, 5], [])
        cluster.stop_nodes([3, 4, 5])
        addresses = [0, 1, 2]
        if not is_control:
            first, second, temporary = map(cluster.get_data_directory, (2, 3, "temporary"))
            for source, target in ((first, temporary), (second, first), (temporary, second)):
                source.rename(target)
            addresses = [0, 1, 3]
        cluster.start_nodes(addresses)
        wait_until(lambda: cluster.is_ready(0), 25)
        print("/readyz:", cluster.get_readiness(0))
        response = cluster.send_request(0, "GET", "/v1/pools/sum/model", token=token)
        if response.status != 200:
            return []
        return [f"3 of 6 nodes serve retracted delta {sorted(read_markers(response.body))} to a revoked token"]


run_case(check_case)
