"""A delayed push to a slot undoes the later deactivation of a staged contribution.

Promise: D52 and U43: with the values of the retry table, no delayed write undoes a later one.
Trigger: a contribution is staged. A push of the same file to the slot reads its head and is delayed. An admin
deactivates the contribution. The push, which has an admin's token, then arrives.
Expected: `conflict`, as for a delayed activation. With the bug: it is live, and the restriction is lifted.
Control: the delayed request is an activation.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_file(0, 1, "--slot", "math", "--stage")["contribution_id"]
        query = f"contribution={contribution_id}" if is_control else "slot=math"
        head = cluster.send_request(0, "GET", f"/v1/pools/sum/head?{query}").body["head"]
        cluster.run_checked([0], "deactivate", "sum", contribution_id)
        path = f"/{contribution_id}/activate?" if is_control else "?slot=math&"
        body = None if is_control else encode_tensors(create_delta(1))
        response = cluster.send_request(0, "POST", f"/v1/pools/sum/contributions{path}head={head}", body)
        return [] if response.code == "conflict" else [f"the delayed request gives state {response.body['state']}"]


run_case(__doc__, find_faults)
