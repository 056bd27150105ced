"""A `with_weights` value that is too high for a delta gives 500 `internal`, which clients retry, and an error in the log.

Promise: http-api.md, `internal` is a fault of the node, and a wrong parameter gives `invalid_parameter`.
Trigger: a delta has an element of 1e13, and a read asks for its variant with weight 1,000,000.
Expected: `invalid_parameter`, as `activate --weight` gives. Control: the weight is 2.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        delta = {name: values * np.float32(1e13) for name, values in create_delta(0).items()}
        pushed = cluster.send_write(0, "POST", "/v1/pools/sum/contributions?force=true", encode_tensors(delta))
        cluster.wait_for_markers(cluster.nodes, [0])
        query = f"with={pushed['contribution_id']}&with_weights={2 if is_control else 1_000_000}"
        response = cluster.send_request(0, "GET", f"/v1/pools/sum/manifest?{query}")
        return [f"the read gives {response.body}"] if response.code == "internal" else []


run_case(__doc__, find_faults)
