"""`retract --wait fleet` exits with status 0 while a whole region is ready and still serves the contribution.

Promise: a retraction is final; README.md says that --wait fleet covers every node.
Trigger: 6 nodes in 2 regions, which are partitioned. Control: no partition.
Expected: exit status 0 only if no ready node serves the contribution.
With the bug: status 0 after about 17 s. The 3 nodes are only listed under `unreachable`, so `retract --wait fleet
&& deploy` continues.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        if not is_control:
            cluster.isolate_nodes([0, 2, 4])
        start_time = get_time()
        code, result = cluster.run_command([0], "retract", "sum", bad_id, "--wait", "fleet", "--wait-timeout", "45s")
        serving_nodes = [node for node in cluster.nodes if cluster.is_ready(node) and cluster.get_markers(node) == [1]]
        print(
            f"error {code} after {get_time() - start_time:.1f} s; unreachable: {len(result.get('wait', {}).get('unreachable', []))}"
        )
        return (
            [f"the command succeeded, and ready nodes {serving_nodes} serve the contribution"]
            if code is None and serving_nodes
            else []
        )


run_case(__doc__, find_faults)
