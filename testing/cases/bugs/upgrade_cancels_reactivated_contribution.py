"""An upgrade removes from the model a contribution that an admin had deactivated and activated again.

Promise: D26 and U78. MERGEMESH_PREVIOUS_BIN must have `RestrictActivation` and precede 3948b173, as 1abc1c0 does.
Trigger: on the previous build an admin deactivates and reactivates a contribution. The nodes are upgraded in turn.
Expected: every node serves the contribution throughout.
With the bug: each upgraded node drops it, so nodes with equal records serve different models.
Control: the team deactivates and reactivates it.
"""

import cluster as cluster_module
from slot_support import *


def find_faults(is_control):
    current_binary = cluster_module.BINARY
    cluster_module.BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]
    with SlotCluster(4) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("research", "write")
        contribution_id = cluster.push_file(0, 1, "--slot", "math", token=token)["contribution_id"]
        for command in ("deactivate", "activate"):
            cluster.run_checked(
                [0], command, "sum", contribution_id, "--wait", "fleet", token=token if is_control else None
            )
        cluster.wait_for_markers(cluster.nodes, [1])
        cluster_module.BINARY = current_binary
        for node in cluster.nodes:
            cluster.kill_nodes([node])
            cluster.start_nodes([node])
            wait_until(lambda: cluster.is_ready(node), 8)
            print(f"after the upgrade of node {node}:", [cluster.get_markers(other) for other in cluster.nodes])
        cluster.wait_until_ready(cluster.nodes)
        served = [cluster.get_markers(node) for node in cluster.nodes]
        return [] if served == [[1]] * 4 else [f"the nodes serve {served}; expected [1] on each"]


run_case(__doc__, find_faults)
